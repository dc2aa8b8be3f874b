package io.fairbuzz.core.archive;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import java.util.List;

/**
 * One step of a shard's restore.
 *
 * @param backupId identifies the backup. The first page binds the shard to it.
 * @param index counts the shard's pages from 0
 * @param isLast whether this page finishes the restore
 * @param minResumePosition a lower bound of {@link FeedGap#resumePosition}. It is random, so that two restores of one
 *     backup do not share feed positions.
 */
public record RestorePage(String backupId, int index, boolean isLast, long minResumePosition, List<StoredValue> values)
        implements Encodable {
    /** The {@code backupId} of an import by release 0.2.0 or earlier, which recorded none. */
    public static final String UNRECORDED_BACKUP_ID = "";

    public static RestorePage read(BinaryReader reader) {
        return new RestorePage(
                reader.readString(),
                reader.readInt(),
                reader.readBoolean(),
                reader.readLong(),
                reader.readList(StoredValue::read));
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeString(backupId)
                .writeNumber(index)
                .writeBoolean(isLast)
                .writeNumber(minResumePosition)
                .writeList(values);
    }
}
