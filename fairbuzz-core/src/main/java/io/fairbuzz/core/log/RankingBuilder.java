package io.fairbuzz.core.log;

import static java.util.Objects.requireNonNull;

import io.fairbuzz.core.codec.Sha256;
import io.fairbuzz.core.model.RulingSummary;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Orders a question's answers and computes their digest, in steps. A pass may be bound between steps, but no answer. */
public final class RankingBuilder {
    private final String roomId;
    private final Question question;
    private final AnswerBuffer answers;

    /** Answer indexes: the accepted answers by reaction time, then the refused ones. */
    private final int[] order;

    private final int rankedCount;
    private final MessageDigest digest = Sha256.createDigest();

    /** The ties before this position are broken. */
    private int orderedCount;

    /** The number of entries in {@link #digest}, or -1 before its header. */
    private int hashedCount = -1;

    private @Nullable String winnerId;

    public RankingBuilder(String roomId, Question question) {
        this.roomId = roomId;
        this.question = question;
        this.answers = question.getAnswers();
        this.order = answers.sortIndexesByReactionTime();
        int count = order.length;
        while (count > 0 && answers.getReactionMicros(order[count - 1]) > question.getCutoffMicros()) {
            count--;
        }
        this.rankedCount = count;
    }

    /** Processes about {@code maxAnswerCount} answers in each of the two passes, and returns whether both are complete. */
    public boolean runStep(int maxAnswerCount) {
        int startPosition = orderedCount;
        while (orderedCount < order.length) {
            if (orderedCount - startPosition >= maxAnswerCount) {
                return false;
            }
            orderedCount = breakTie(orderedCount);
        }
        if (hashedCount < 0) {
            winnerId = findWinnerId();
            digest.update(DigestInput.encodeHeader(
                    roomId, question.getNumber(), question.getCutoffMicros(), winnerId, rankedCount));
            hashedCount = 0;
        }
        for (int count = 0; count < maxAnswerCount && hashedCount < rankedCount; count++) {
            answers.updateDigest(digest, order[hashedCount++]);
        }
        return hashedCount == rankedCount;
    }

    /** Runs the remaining steps. Call it once. */
    public Ranking buildRanking() {
        runStep(Integer.MAX_VALUE);
        return new Ranking(
                question,
                order,
                new RulingSummary(
                        roomId,
                        question.getNumber(),
                        question.getCutoffMicros(),
                        winnerId,
                        rankedCount,
                        HexFormat.of().formatHex(digest.digest())));
    }

    private @Nullable String findWinnerId() {
        for (int position = 0; position < rankedCount; position++) {
            Participant participant = answers.readParticipant(order[position]);
            if (!Boolean.FALSE.equals(
                    question.checkChoice(requireNonNull(participant.judged()).answer()))) {
                return participant.playerId();
            }
        }
        return null;
    }

    /** Sorts the run of equal accepted reaction times at {@code start} by hash, and returns the position after it. */
    private int breakTie(int start) {
        int reactionMicros = answers.getReactionMicros(order[start]);
        int end = start + 1;
        while (end < order.length && answers.getReactionMicros(order[end]) == reactionMicros) {
            end++;
        }
        if (end - start > 1 && reactionMicros != AnswerBuffer.REFUSED) {
            String hashPrefix = roomId + ":" + question.getNumber() + ":";
            Map<byte[], Integer> indexesByHash = new TreeMap<>(Arrays::compareUnsigned);
            for (int position = start; position < end; position++) {
                String playerId = answers.readParticipant(order[position]).playerId();
                indexesByHash.put(Sha256.hashText(hashPrefix + playerId), order[position]);
            }
            int position = start;
            for (int index : indexesByHash.values()) {
                order[position++] = index;
            }
        }
        return end;
    }
}
