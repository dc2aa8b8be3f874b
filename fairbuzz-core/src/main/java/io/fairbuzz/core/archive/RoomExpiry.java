package io.fairbuzz.core.archive;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;

/** The tick of the retention clock at which a room is next checked for expiry. */
public record RoomExpiry(String roomId, long dueTick) implements Encodable {

    public static RoomExpiry read(BinaryReader reader) {
        return new RoomExpiry(reader.readString(), reader.readLong());
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeString(roomId).writeNumber(dueTick);
    }
}
