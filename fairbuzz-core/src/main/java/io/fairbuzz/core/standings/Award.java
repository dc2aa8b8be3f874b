package io.fairbuzz.core.standings;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;

/** What one ranked answer adds to the standings, apart from a win. */
public record Award(String playerId, boolean correct, int points) implements Encodable {
    public static Award read(BinaryReader reader) {
        return new Award(reader.readString(), reader.readBoolean(), reader.readInt());
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeString(playerId).writeBoolean(correct).writeNumber(points);
    }
}
