package io.fairbuzz.core.log;

import static java.util.Objects.requireNonNull;

import io.fairbuzz.core.codec.Sha256;
import io.fairbuzz.core.model.CloseEvidence;
import io.fairbuzz.core.model.RulingSummary;
import io.fairbuzz.core.model.WinMargin;
import io.fairbuzz.core.partition.SortKey;
import io.fairbuzz.core.timing.DelayFlags;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Orders and flags a question's answers and computes their digest, in steps. A pass may be bound between steps, but no answer. */
public final class RankingBuilder {
    private record TiedAnswer(long tieKey, int index) {}

    private final String roomId;
    private final Question question;
    private final int format;
    private final AnswerBuffer answers;
    /** Answer indexes: the accepted answers by reaction time, then the refused ones. */
    private final int[] order;

    private final int rankedCount;
    private final MessageDigest digest = Sha256.createDigest();
    /** The answer indexes with the flag {@code unexplained_delay}. */
    private final BitSet flagged = new BitSet();
    /** The tied answers that precede {@link #orderedCount}, by hash, until the end of their tie is reached. */
    private final Set<TiedAnswer> tiedAnswers = new TreeSet<>(this::compareTies);

    private int orderedCount;
    /** The number of entries in {@link #digest}, or -1 before its header. */
    private int hashedCount = -1;

    private @Nullable String winnerId;
    private boolean winnerVerified;
    private @Nullable WinMargin margin;

    public RankingBuilder(String roomId, Question question) {
        this(roomId, question, Ranking.FORMAT, false);
    }

    /** A {@code voided} question, or one without all its answers, ranks nobody. */
    RankingBuilder(String roomId, Question question, int format, boolean voided) {
        this.roomId = roomId;
        this.question = question;
        this.format = format;
        this.answers = question.gradeAnswers();
        this.order = answers.sortIndexesByReactionTime();
        int count = voided ? 0 : order.length;
        while (count > 0 && answers.getReactionMicros(order[count - 1]) > question.getCutoffMicros()) {
            count--;
        }
        this.rankedCount = count;
    }

    /** Builds a ranking without steps. */
    public static Ranking computeRanking(
            String roomId, Question question, CloseEvidence.Reason closeReason, int format) {
        return new RankingBuilder(
                        roomId,
                        question,
                        format,
                        closeReason == CloseEvidence.Reason.VOIDED || format == Ranking.INCOMPLETE_FORMAT)
                .buildRanking(closeReason);
    }

    /** Returns the ranking that the primary built when it proposed {@code ruling}. */
    public static Ranking computeRanking(LogRecord.Ruling ruling, Question question) {
        return computeRanking(ruling.roomId(), question, ruling.evidence().reason(), ruling.format());
    }

    /** Processes up to {@code maxAnswerCount} answers in each of the two passes, and returns whether both are complete. */
    public boolean runStep(int maxAnswerCount) {
        for (int count = 0; orderedCount < order.length; count++) {
            if (count == maxAnswerCount) {
                return false;
            }
            breakTie(orderedCount++);
        }
        if (hashedCount < 0) {
            judgeMargins();
            digest.update(DigestInput.encodeHeader(
                    format, roomId, question.getNumber(), question.getCutoffMicros(), winnerId, rankedCount));
            hashedCount = 0;
        }
        for (int count = 0; count < maxAnswerCount && hashedCount < rankedCount; count++) {
            int index = order[hashedCount++];
            answers.updateDigest(digest, index, flagged.get(index));
        }
        return hashedCount == rankedCount;
    }

    /** Runs the remaining steps. Call it once. */
    public Ranking buildRanking(CloseEvidence.Reason closeReason) {
        runStep(Integer.MAX_VALUE);
        boolean verified = format > 1 && winnerVerified && !closeReason.mayLackAnswers();
        if (format > 1) {
            digest.update(DigestInput.encodeTrailer(closeReason, verified));
        }
        return new Ranking(
                question,
                answers,
                order,
                flagged,
                new RulingSummary(
                        roomId,
                        question.getNumber(),
                        question.getCutoffMicros(),
                        winnerId,
                        rankedCount,
                        HexFormat.of().formatHex(digest.digest()),
                        format > 1 ? closeReason : null,
                        verified),
                margin);
    }

    /** Finds the flags and the winner. In format 1, each answer was flagged when it was bound. */
    private void judgeMargins() {
        if (format == 1) {
            for (int index : order) {
                flagged.set(
                        index,
                        requireNonNull(answers.getParticipant(index).judged())
                                .evidence()
                                .unexplainedDelay());
            }
        }
        long nextReactionMicros = findReactionPastCutoff();
        long runnerUpReactionMicros = nextReactionMicros;
        int winnerIndex = -1;
        for (int position = rankedCount - 1; position >= 0; position--) {
            int index = order[position];
            if (format > 1) {
                flagged.set(
                        index,
                        DelayFlags.isFlagged(
                                answers.getUnexplainedMicros(index),
                                nextReactionMicros - answers.getReactionMicros(index)));
            }
            if (!answers.isIncorrect(index)) {
                runnerUpReactionMicros = nextReactionMicros;
                nextReactionMicros = answers.getReactionMicros(index);
                winnerIndex = index;
            }
        }
        if (winnerIndex >= 0) {
            Participant winner = answers.getParticipant(winnerIndex);
            winnerId = winner.playerId();
            margin = WinMargin.of(requireNonNull(winner.judged()), runnerUpReactionMicros);
            winnerVerified = DelayFlags.isVerified(requireNonNull(winner.judged()), runnerUpReactionMicros);
        }
    }

    /** Returns the fastest correct reaction time that is not ranked, at most the collection limit. */
    private long findReactionPastCutoff() {
        int position = rankedCount;
        while (position < order.length && answers.isIncorrect(order[position])) {
            position++;
        }
        long limitMicros = question.getCollectionLimitMicros();
        return position == order.length
                ? limitMicros
                : Math.min(limitMicros, answers.getReactionMicros(order[position]));
    }

    private byte[] computeTieHash(int index) {
        return TieHashes.computeTieHash(
                roomId,
                question.getNumber(),
                question.getSettings().getShowLink(),
                answers.getParticipant(index).playerId());
    }

    private int compareTies(TiedAnswer first, TiedAnswer second) {
        return first.tieKey() != second.tieKey() || first.index() == second.index()
                ? Long.compareUnsigned(first.tieKey(), second.tieKey())
                : Arrays.compareUnsigned(computeTieHash(first.index()), computeTieHash(second.index()));
    }

    /** Collects a run of equal accepted reaction times, and sorts it by hash at its last {@code position}. */
    private void breakTie(int position) {
        int reactionMicros = answers.getReactionMicros(order[position]);
        boolean tiesWithNext = reactionMicros != AnswerBuffer.REFUSED
                && position + 1 < order.length
                && answers.getReactionMicros(order[position + 1]) == reactionMicros;
        if (!tiesWithNext && tiedAnswers.isEmpty()) {
            return;
        }
        int index = order[position];
        tiedAnswers.add(new TiedAnswer(
                answers.hasTieKeys() ? answers.getTieKey(index) : SortKey.computeTieKey(computeTieHash(index)), index));
        if (!tiesWithNext) {
            int target = position + 1 - tiedAnswers.size();
            for (TiedAnswer tied : tiedAnswers) {
                order[target++] = tied.index();
            }
            tiedAnswers.clear();
        }
    }
}
