package io.fairbuzz.core.log;

import io.fairbuzz.core.codec.Sha256;
import io.fairbuzz.core.model.JudgedAnswer;
import io.fairbuzz.core.model.PlayerOutcome;
import io.fairbuzz.core.model.PlayerResult;
import io.fairbuzz.core.model.RulingSummary;
import io.fairbuzz.core.model.SharedRuling;
import java.security.MessageDigest;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The outcome of a question that takes no more answers: a function of its bound answers alone. */
public final class Ranking {
    private final Question question;
    private final AnswerBuffer answers;
    private final List<Participant> unanswered;

    /** Answer indexes: the accepted answers in rank order, then the refused ones. */
    private final int[] order;

    /** By answer index; 0 outside the ranking. */
    private final int[] ranks;

    private final @Nullable PlayerResult winner;
    private final SharedRuling shared;

    public Ranking(String roomId, Question question) {
        this.question = question;
        this.answers = question.getAnswers();
        this.unanswered = question.listUnanswered();
        this.order = answers.sortIndexesByReactionTime();
        this.ranks = new int[order.length];
        breakTies(roomId + ":" + question.getNumber() + ":");

        int rankedCount = 0;
        while (rankedCount < order.length
                && answers.getReactionMicros(order[rankedCount]) <= question.getCutoffMicros()) {
            ranks[order[rankedCount]] = rankedCount + 1;
            rankedCount++;
        }
        winner = IntStream.range(0, rankedCount)
                .mapToObj(this::getResult)
                .filter(result -> !Boolean.FALSE.equals(result.correct()))
                .findFirst()
                .orElse(null);
        String winnerId = winner == null ? null : winner.playerId();

        MessageDigest digest = Sha256.createDigest();
        digest.update(DigestInput.encodeHeader(
                roomId, question.getNumber(), question.getCutoffMicros(), winnerId, rankedCount));
        for (int position = 0; position < rankedCount; position++) {
            digest.update(answers.readDigestInput(order[position]));
        }
        shared = new SharedRuling(
                new RulingSummary(
                        roomId,
                        question.getNumber(),
                        question.getCutoffMicros(),
                        winnerId,
                        rankedCount,
                        HexFormat.of().formatHex(digest.digest())),
                IntStream.range(0, Math.min(rankedCount, RulingSummary.TOP_COUNT))
                        .mapToObj(position -> getResult(position).toRankingEntry())
                        .toList());
    }

    public SharedRuling getShared() {
        return shared;
    }

    /** Returns {@link Long#MAX_VALUE} if nobody won. */
    public long getWinnerReactionMicros() {
        return winner == null ? Long.MAX_VALUE : winner.toOutcome().reactionMicros();
    }

    /** Returns every participant, the ranked ones first and in rank order. Each access decodes its element. */
    public List<PlayerResult> getResults() {
        return new AbstractList<>() {
            @Override
            public PlayerResult get(int position) {
                return getResult(position);
            }

            @Override
            public int size() {
                return order.length + unanswered.size();
            }
        };
    }

    /** Returns null unless the player is a participant. */
    public @Nullable PlayerOutcome findOutcome(String playerId) {
        int index = answers.findIndex(playerId);
        if (index >= 0 && ranks[index] > 0) {
            return new PlayerOutcome(ranks[index], answers.getReactionMicros(index), null);
        }
        Participant participant = question.findParticipant(playerId);
        return participant == null ? null : createResult(participant, 0).toOutcome();
    }

    private PlayerResult getResult(int position) {
        return position < order.length
                ? createResult(answers.readParticipant(order[position]), ranks[order[position]])
                : createResult(unanswered.get(position - order.length), 0);
    }

    private PlayerResult createResult(Participant participant, int rank) {
        JudgedAnswer judged = participant.judged();
        return new PlayerResult(
                participant.playerId(),
                participant.eligible(),
                participant.passed(),
                judged,
                rank,
                judged == null ? null : question.checkChoice(judged.answer()));
    }

    /** Sorts each run of equal accepted reaction times by hash. */
    private void breakTies(String hashPrefix) {
        int start = 0;
        while (start < order.length && answers.getReactionMicros(order[start]) != AnswerBuffer.REFUSED) {
            int end = start + 1;
            while (end < order.length
                    && answers.getReactionMicros(order[end]) == answers.getReactionMicros(order[start])) {
                end++;
            }
            if (end - start > 1) {
                Map<byte[], Integer> indexesByHash = new TreeMap<>(Arrays::compareUnsigned);
                for (int position = start; position < end; position++) {
                    indexesByHash.put(
                            Sha256.hashText(hashPrefix
                                    + answers.readParticipant(order[position]).playerId()),
                            order[position]);
                }
                for (int index : indexesByHash.values()) {
                    order[start++] = index;
                }
            }
            start = end;
        }
    }
}
