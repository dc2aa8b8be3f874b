package io.fairbuzz.core.log;

import static java.util.Objects.requireNonNull;

import io.fairbuzz.core.codec.Sha256;
import io.fairbuzz.core.model.CloseEvidence;
import io.fairbuzz.core.model.RulingSummary;
import io.fairbuzz.core.timing.DelayFlags;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Orders and flags a question's answers and computes their digest, in steps. A pass may be bound between steps, but no answer. */
public final class RankingBuilder {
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
    private final Map<byte[], Integer> tiedIndexes = new TreeMap<>(Arrays::compareUnsigned);

    private int orderedCount;
    /** The number of entries in {@link #digest}, or -1 before its header. */
    private int hashedCount = -1;

    private @Nullable String winnerId;
    private boolean winnerVerified;

    public RankingBuilder(String roomId, Question question) {
        this(roomId, question, Ranking.FORMAT, false);
    }

    /** A {@code voided} question, or one without all its answers, ranks nobody. */
    RankingBuilder(String roomId, Question question, int format, boolean voided) {
        this.roomId = roomId;
        this.question = question;
        this.format = format;
        this.answers = question.getAnswers();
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
                        verified));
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

    /** Of equal reaction times, the one with the lower unsigned hash ranks first. */
    static byte[] computeTieHash(String roomId, int question, String playerId) {
        return Sha256.hashText(roomId + ":" + question + ":" + playerId);
    }

    /** Collects a run of equal accepted reaction times, and sorts it by hash at its last {@code position}. */
    private void breakTie(int position) {
        int reactionMicros = answers.getReactionMicros(order[position]);
        boolean tiesWithNext = reactionMicros != AnswerBuffer.REFUSED
                && position + 1 < order.length
                && answers.getReactionMicros(order[position + 1]) == reactionMicros;
        if (!tiesWithNext && tiedIndexes.isEmpty()) {
            return;
        }
        String playerId = answers.getParticipant(order[position]).playerId();
        tiedIndexes.put(computeTieHash(roomId, question.getNumber(), playerId), order[position]);
        if (!tiesWithNext) {
            int target = position + 1 - tiedIndexes.size();
            for (int index : tiedIndexes.values()) {
                order[target++] = index;
            }
            tiedIndexes.clear();
        }
    }
}
