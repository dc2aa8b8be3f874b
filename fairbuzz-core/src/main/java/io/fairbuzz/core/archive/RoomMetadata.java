package io.fairbuzz.core.archive;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import org.jspecify.annotations.Nullable;

/** The properties of a room that no round depends on. {@code retentionSeconds} is 0 for a room that is kept for ever. */
public record RoomMetadata(@Nullable String name, int retentionSeconds) implements Encodable {
    public static final RoomMetadata NONE = new RoomMetadata(null, 0);

    public static RoomMetadata read(BinaryReader reader) {
        return new RoomMetadata(reader.readOptionalString(), reader.readInt());
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeString(name).writeNumber(retentionSeconds);
    }
}
