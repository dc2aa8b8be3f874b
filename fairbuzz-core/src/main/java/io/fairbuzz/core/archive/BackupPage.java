package io.fairbuzz.core.archive;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import io.fairbuzz.core.codec.MalformedDataException;
import java.util.List;

/** A run of one shard's stored values in key order, as a backup holds it. */
public record BackupPage(int formatVersion, List<StoredValue> values) implements Encodable {
    /** Marks a page with a value that release 0.3.0 would misread. That release refuses it, also in {@code backup}. */
    private static final int EXTENDED_FORMAT_VERSION = 4;

    public BackupPage(List<StoredValue> values) {
        this(
                values.stream().anyMatch(BackupPage::isExtendedValue)
                        ? EXTENDED_FORMAT_VERSION
                        : Archive.FORMAT_VERSION,
                values);
    }

    private static boolean isExtendedValue(StoredValue stored) {
        BinaryReader reader = new BinaryReader(stored.value());
        try {
            if (ArchiveKeys.parseFeedPosition(stored.key()) > 0) {
                FeedItem item = FeedItem.read(reader);
                return item.followsLoss() || item.precedesRestore();
            }
            return ArchiveKeys.RULING_HEADERS.contains(stored.key())
                    && RulingHeader.read(reader).incomplete();
        } catch (MalformedDataException _) {
            // An imported value is arbitrary input, and must not prevent a backup.
            return false;
        }
    }

    public static BackupPage decode(byte[] bytes) {
        BinaryReader reader = new BinaryReader(bytes);
        return new BackupPage(
                Archive.readFormatVersion("a backup page", reader, EXTENDED_FORMAT_VERSION),
                reader.readList(StoredValue::read));
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeByte(formatVersion).writeList(values);
    }
}
