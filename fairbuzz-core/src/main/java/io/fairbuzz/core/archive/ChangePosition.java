package io.fairbuzz.core.archive;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;

/**
 * How far a shard's history and its continuous backup have come.
 *
 * @param epoch that of the last recovery, after which log indexes repeat with other entries
 * @param index the last applied log entry
 * @param lastShowIndex see {@link ChangeJournal#getLastShowIndex}
 * @param archivedPosition see {@link ChangeJournal#getArchivedPosition}
 */
public record ChangePosition(long epoch, long index, long lastShowIndex, long feedPosition, long archivedPosition)
        implements Encodable {
    public static ChangePosition read(BinaryReader reader) {
        return new ChangePosition(
                reader.readLong(), reader.readLong(), reader.readLong(), reader.readLong(), reader.readLong());
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeNumber(epoch)
                .writeNumber(index)
                .writeNumber(lastShowIndex)
                .writeNumber(feedPosition)
                .writeNumber(archivedPosition);
    }
}
