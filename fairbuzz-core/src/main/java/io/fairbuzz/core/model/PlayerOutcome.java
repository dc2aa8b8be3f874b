package io.fairbuzz.core.model;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import org.jspecify.annotations.Nullable;

/**
 * The part of a ruling that is addressed to one player.
 *
 * @param rank 0 unless the status is {@code RANKED}
 * @param reactionMicros {@link Durations#UNKNOWN} if the status is {@code NO_ANSWER}
 * @param correct null without an answer or without correct choices
 * @param roomRank 0 unless {@code rank} is that in a show, and the answer is ranked in a visible room
 */
public record PlayerOutcome(
        int rank,
        long reactionMicros,
        @Nullable RefusalReason refusal,
        @Nullable String choice,
        @Nullable Boolean correct,
        boolean eligible,
        boolean passed,
        int roomRank)
        implements Encodable {
    /** The outcome of a spectator, or of anybody else without a part in the question. */
    public static final PlayerOutcome NO_ANSWER = createUnanswered(false, false);

    private static final RefusalReason[] REFUSAL_REASONS = RefusalReason.values();

    public PlayerOutcome(
            int rank,
            long reactionMicros,
            @Nullable RefusalReason refusal,
            @Nullable String choice,
            @Nullable Boolean correct,
            boolean eligible,
            boolean passed) {
        this(rank, reactionMicros, refusal, choice, correct, eligible, passed, 0);
    }

    public PlayerOutcome withRanks(int showRank, int newRoomRank) {
        return new PlayerOutcome(showRank, reactionMicros, refusal, choice, correct, eligible, passed, newRoomRank);
    }

    public PlayerOutcome withCorrect(@Nullable Boolean newCorrect) {
        return new PlayerOutcome(rank, reactionMicros, refusal, choice, newCorrect, eligible, passed, roomRank);
    }

    public static PlayerOutcome createUnanswered(boolean eligible, boolean passed) {
        return new PlayerOutcome(0, Durations.UNKNOWN, null, null, null, eligible, passed);
    }

    public PlayerStatus getStatus() {
        if (reactionMicros == Durations.UNKNOWN) {
            return PlayerStatus.NO_ANSWER;
        }
        if (refusal != null) {
            return PlayerStatus.REFUSED;
        }
        return rank > 0 ? PlayerStatus.RANKED : PlayerStatus.UNRANKED;
    }

    public static PlayerOutcome read(BinaryReader reader) {
        int roomRank = reader.skipExtensionMarker() ? reader.readInt() : 0;
        return new PlayerOutcome(
                reader.readInt(),
                reader.readLong(),
                reader.readOptionalEnum(REFUSAL_REASONS),
                reader.readOptionalString(),
                reader.readOptionalBoolean(),
                reader.readBoolean(),
                reader.readBoolean(),
                roomRank);
    }

    @Override
    public void write(BinaryWriter writer) {
        if (roomRank > 0) {
            writer.writeExtensionMarker().writeNumber(roomRank);
        }
        writer.writeNumber(rank)
                .writeNumber(reactionMicros)
                .writeEnum(refusal)
                .writeString(choice)
                .writeOptionalBoolean(correct)
                .writeBoolean(eligible)
                .writeBoolean(passed);
    }
}
