package io.fairbuzz.core.model;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import org.jspecify.annotations.Nullable;

/**
 * The public fields of a ruling, without the ranking.
 *
 * @param closeReason null in a ruling of format 1, which has no {@code winnerVerified} either
 * @param winnerVerified whether the winner's wall round trip alone proves the win
 */
public record RulingSummary(
        String roomId,
        int question,
        long cutoffMicros,
        @Nullable String winner,
        int rankedCount,
        String digest,
        CloseEvidence.@Nullable Reason closeReason,
        boolean winnerVerified)
        implements Encodable {
    /** How many ranking entries each player receives. */
    public static final int TOP_COUNT = 10;

    /** Creates a summary of format 1. */
    public RulingSummary(
            String roomId, int question, long cutoffMicros, @Nullable String winner, int rankedCount, String digest) {
        this(roomId, question, cutoffMicros, winner, rankedCount, digest, null, false);
    }

    /** Format 1 starts with the room ID, and format 2 with a null string. */
    public static RulingSummary read(BinaryReader reader) {
        String leadingRoomId = reader.readOptionalString();
        return new RulingSummary(
                leadingRoomId == null ? reader.readString() : leadingRoomId,
                reader.readInt(),
                reader.readLong(),
                reader.readOptionalString(),
                reader.readInt(),
                reader.readHex(),
                leadingRoomId == null ? reader.readEnum(CloseEvidence.Reason.values()) : null,
                leadingRoomId == null && reader.readBoolean());
    }

    @Override
    public void write(BinaryWriter writer) {
        if (closeReason != null) {
            writer.writeString(null);
        }
        writer.writeString(roomId)
                .writeNumber(question)
                .writeNumber(cutoffMicros)
                .writeString(winner)
                .writeNumber(rankedCount)
                .writeHex(digest);
        if (closeReason != null) {
            writer.writeEnum(closeReason).writeBoolean(winnerVerified);
        }
    }
}
