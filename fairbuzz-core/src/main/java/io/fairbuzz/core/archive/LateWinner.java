package io.fairbuzz.core.archive;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;

/** An answer that arrived after the ruling, and would have won otherwise. */
public record LateWinner(String playerId, long reactionMicros) implements Encodable {
    public static LateWinner read(BinaryReader reader) {
        return new LateWinner(reader.readString(), reader.readLong());
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeString(playerId).writeNumber(reactionMicros);
    }
}
