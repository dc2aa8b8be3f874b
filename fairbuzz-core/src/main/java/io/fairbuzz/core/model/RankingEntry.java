package io.fairbuzz.core.model;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One public row of a ranking.
 *
 * @param correct null if the question has no correct choices
 * @param roomId null except in a show's ranking
 */
public record RankingEntry(
        int rank,
        String playerId,
        long reactionMicros,
        @Nullable String choice,
        @Nullable Boolean correct,
        List<String> flags,
        @Nullable String roomId)
        implements Encodable {
    public RankingEntry(
            int rank,
            String playerId,
            long reactionMicros,
            @Nullable String choice,
            @Nullable Boolean correct,
            List<String> flags) {
        this(rank, playerId, reactionMicros, choice, correct, flags, null);
    }

    public RankingEntry withRoomId(String newRoomId) {
        return new RankingEntry(rank, playerId, reactionMicros, choice, correct, flags, newRoomId);
    }

    public RankingEntry withFlags(List<String> newFlags) {
        return new RankingEntry(rank, playerId, reactionMicros, choice, correct, newFlags, roomId);
    }

    public RankingEntry withCorrect(@Nullable Boolean newCorrect) {
        return new RankingEntry(rank, playerId, reactionMicros, choice, newCorrect, flags, roomId);
    }

    public static RankingEntry read(BinaryReader reader) {
        String roomId = reader.skipExtensionMarker() ? reader.readString() : null;
        return new RankingEntry(
                reader.readInt(),
                reader.readString(),
                reader.readLong(),
                reader.readOptionalString(),
                reader.readOptionalBoolean(),
                reader.readList(BinaryReader::readString),
                roomId);
    }

    @Override
    public void write(BinaryWriter writer) {
        if (roomId != null) {
            writer.writeExtensionMarker().writeString(roomId);
        }
        writer.writeNumber(rank)
                .writeString(playerId)
                .writeNumber(reactionMicros)
                .writeString(choice)
                .writeOptionalBoolean(correct)
                .writeStrings(flags);
    }
}
