package io.fairbuzz.core.model;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;

/** The floor and the cap of every player's delay allowance in a room. */
public record RoomSettings(long minAllowanceMicros, long maxLinkDelayMicros) implements Encodable {
    public static RoomSettings read(BinaryReader reader) {
        return new RoomSettings(reader.readLong(), reader.readLong());
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeNumber(minAllowanceMicros).writeNumber(maxLinkDelayMicros);
    }
}
