package io.fairbuzz.core.model;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;

/** One player's entry in the standings. {@code rank} is 1 plus the number of players with more points. */
public record Standing(int rank, String playerId, long points, int winCount, int correctCount) implements Encodable {
    public static Standing read(BinaryReader reader) {
        return new Standing(
                reader.readInt(), reader.readString(), reader.readLong(), reader.readInt(), reader.readInt());
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeNumber(rank)
                .writeString(playerId)
                .writeNumber(points)
                .writeNumber(winCount)
                .writeNumber(correctCount);
    }
}
