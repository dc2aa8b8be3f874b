package io.fairbuzz.core.archive;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;

/**
 * The state of a restored shard's import.
 *
 * @param pageCount the number of imported pages
 * @param resumePosition the feed position that new events follow; 0 until the restore has finished
 */
public record RestoreProgress(Phase phase, String backupId, int pageCount, long resumePosition) implements Encodable {
    /** The ordinal is stored. */
    public enum Phase {
        EMPTY,
        /** Release 0.2.0 or earlier has imported values, and recorded no progress. */
        UNRECORDED,
        IMPORTING,
        FINISHED
    }

    public static RestoreProgress read(BinaryReader reader) {
        return new RestoreProgress(
                reader.readEnum(Phase.values()), reader.readString(), reader.readInt(), reader.readLong());
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeEnum(phase).writeString(backupId).writeNumber(pageCount).writeNumber(resumePosition);
    }
}
