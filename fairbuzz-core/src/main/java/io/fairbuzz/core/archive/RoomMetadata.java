package io.fairbuzz.core.archive;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import org.jspecify.annotations.Nullable;

/**
 * The properties of a room that no round depends on.
 *
 * @param retentionSeconds 0 for a room that is kept for ever
 * @param createdAtEpochMillis on the wall clock of the node that took the request, for display only. It is 0 for a room that
 *     was created before protocol version 3
 */
public record RoomMetadata(@Nullable String name, int retentionSeconds, long createdAtEpochMillis)
        implements Encodable {
    public static final RoomMetadata NONE = new RoomMetadata(null, 0);

    public RoomMetadata(@Nullable String name, int retentionSeconds) {
        this(name, retentionSeconds, 0);
    }

    public RoomMetadata withCreationTime(long epochMillis) {
        return new RoomMetadata(name, retentionSeconds, epochMillis);
    }

    public static RoomMetadata read(BinaryReader reader) {
        String name = reader.readOptionalString();
        long createdAtEpochMillis = reader.skipExtensionMarker() ? reader.readLong() : 0;
        return new RoomMetadata(name, reader.readInt(), createdAtEpochMillis);
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeString(name);
        if (createdAtEpochMillis != 0) {
            writer.writeExtensionMarker().writeNumber(createdAtEpochMillis);
        }
        writer.writeNumber(retentionSeconds);
    }
}
