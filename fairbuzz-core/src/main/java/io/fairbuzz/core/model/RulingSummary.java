package io.fairbuzz.core.model;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import org.jspecify.annotations.Nullable;

/** The public fields of a ruling, without the ranking. */
public record RulingSummary(
        String roomId,
        int question,
        long cutoffMicros,
        @Nullable String winner,
        int rankedCount,
        String digest) implements Encodable {
    /** How many ranking entries each player receives. */
    public static final int TOP_COUNT = 10;

    public static RulingSummary read(BinaryReader reader) {
        return new RulingSummary(
                reader.readString(),
                reader.readInt(),
                reader.readLong(),
                reader.readOptionalString(),
                reader.readInt(),
                reader.readHex());
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeString(roomId)
                .writeNumber(question)
                .writeNumber(cutoffMicros)
                .writeString(winner)
                .writeNumber(rankedCount)
                .writeHex(digest);
    }
}
