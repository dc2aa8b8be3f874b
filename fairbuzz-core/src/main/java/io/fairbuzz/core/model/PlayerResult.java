package io.fairbuzz.core.model;

import static java.util.Objects.requireNonNull;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import org.jspecify.annotations.Nullable;

/** Everything that a ruling freezes about one player. {@code rank} is 0 for a player outside the ranking. */
public record PlayerResult(
        String playerId,
        boolean eligible,
        boolean passed,
        @Nullable JudgedAnswer judged,
        int rank,
        @Nullable Boolean correct)
        implements Encodable {
    /** Holds the position of an erased result, because the positions of the others are their ranks and cursors. */
    public static final PlayerResult ERASED = new PlayerResult("", false, false, null, 0, null);

    public boolean isErased() {
        return playerId.isEmpty();
    }

    /** Returns an erased result that keeps only the reaction time of this accepted answer. */
    public PlayerResult toAnonymousReaction() {
        Answer answer = new Answer(requireNonNull(judged).answer().reactionMicros(), null);
        return ERASED.withRank(
                0, new JudgedAnswer(answer, null, judged.evidence().eraseMeasurements(false, false)));
    }

    public PlayerOutcome toOutcome() {
        return judged == null
                ? PlayerOutcome.createUnanswered(eligible, passed)
                : new PlayerOutcome(
                        rank,
                        judged.answer().reactionMicros(),
                        judged.refusal(),
                        judged.answer().choice(),
                        correct,
                        eligible,
                        passed);
    }

    public PlayerResult withRank(int newRank, JudgedAnswer rankedAnswer) {
        return new PlayerResult(playerId, eligible, passed, rankedAnswer, newRank, correct);
    }

    /** Requires {@code rank > 0}. */
    public RankingEntry toRankingEntry() {
        Answer answer = requireNonNull(judged).answer();
        return new RankingEntry(
                rank,
                playerId,
                answer.reactionMicros(),
                answer.choice(),
                correct,
                judged.evidence().getFlags());
    }

    public static PlayerResult read(BinaryReader reader) {
        int bits = reader.readByte();
        return new PlayerResult(
                reader.readString(),
                (bits & 1) != 0,
                (bits & 2) != 0,
                reader.readOptional(JudgedAnswer::read),
                reader.readInt(),
                reader.readOptionalBoolean());
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeByte((eligible ? 1 : 0) | (passed ? 2 : 0))
                .writeString(playerId)
                .writeOptional(judged)
                .writeNumber(rank)
                .writeOptionalBoolean(correct);
    }
}
