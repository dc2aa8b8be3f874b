package io.fairbuzz.core.archive;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import io.fairbuzz.core.codec.NodeProtocol;
import java.util.List;
import java.util.function.BiPredicate;

/**
 * A run of one shard's stored values in key order, as a backup holds it.
 *
 * @param formatVersion from 4 on, the protocol version that a reader of the values needs
 */
public record BackupPage(int formatVersion, List<StoredValue> values) implements Encodable {

    public static BackupPage decode(byte[] bytes) {
        BinaryReader reader = new BinaryReader(bytes);
        return new BackupPage(
                Archive.readFormatVersion("a backup page", reader, NodeProtocol.VERSION_6),
                reader.readList(StoredValue::read));
    }

    /** Returns whether a value or feed item belongs to a question whose room ID and number pass {@code filter}. */
    public boolean hasQuestion(BiPredicate<String, Integer> filter) {
        return values.stream().anyMatch(stored -> {
            if (ArchiveKeys.parseFeedPosition(stored.key()) > 0) {
                FeedItem item = FeedItem.read(new BinaryReader(stored.value()));
                return filter.test(item.roomId(), item.question());
            }
            return ArchiveKeys.isQuestionData(stored.key())
                    && filter.test(ArchiveKeys.parseRoomId(stored.key()), ArchiveKeys.parseQuestion(stored.key()));
        });
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeByte(formatVersion).writeList(values);
    }
}
