package io.fairbuzz.core.archive;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import io.fairbuzz.core.model.RoomSettings;

/** The stored part of a room. {@code lastRuled} is the number of its last question with a ruling, or 0. */
public record RoomHeader(RoomSettings settings, int lastRuled) implements Encodable {
    public static RoomHeader read(BinaryReader reader) {
        return new RoomHeader(RoomSettings.read(reader), reader.readInt());
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeValue(settings).writeNumber(lastRuled);
    }
}
