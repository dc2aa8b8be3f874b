package io.fairbuzz.core.model;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One public row of a ranking. {@code correct} is null if the question has no correct choices. */
public record RankingEntry(
        int rank,
        String playerId,
        long reactionMicros,
        @Nullable String choice,
        @Nullable Boolean correct,
        List<String> flags)
        implements Encodable {
    public static RankingEntry read(BinaryReader reader) {
        return new RankingEntry(
                reader.readInt(),
                reader.readString(),
                reader.readLong(),
                reader.readOptionalString(),
                reader.readOptionalBoolean(),
                reader.readList(BinaryReader::readString));
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeNumber(rank)
                .writeString(playerId)
                .writeNumber(reactionMicros)
                .writeString(choice)
                .writeOptionalBoolean(correct)
                .writeStrings(flags);
    }
}
