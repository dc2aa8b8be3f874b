package io.fairbuzz.core.log;

import io.fairbuzz.core.codec.Sha256;
import io.fairbuzz.core.model.JudgedAnswer;
import io.fairbuzz.core.model.PlayerResult;
import io.fairbuzz.core.model.RankingEntry;
import io.fairbuzz.core.model.RulingSummary;
import io.fairbuzz.core.model.SharedRuling;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The outcome of a question: a function of its bound answers alone. {@code results} starts with the ranked players, in rank order. */
public record Ranking(SharedRuling shared, List<PlayerResult> results) {
    private static final String DIGEST_FORMAT = "fairbuzz-ruling-1";

    public static Ranking rankAnswers(String roomId, Question question) {
        List<Participant> participants = question.listParticipants();
        int rankedCount =
                breakTies(participants, roomId + ":" + question.getNumber() + ":", question.getCutoffMicros());
        List<PlayerResult> results = new ArrayList<>(participants.size());
        List<RankingEntry> entries = new ArrayList<>(rankedCount);
        String winner = null;
        for (Participant participant : participants.subList(0, rankedCount)) {
            PlayerResult result = createResult(question, participant, results.size() + 1);
            results.add(result);
            entries.add(result.toRankingEntry());
            if (winner == null && !Boolean.FALSE.equals(result.correct())) {
                winner = result.playerId();
            }
        }
        for (Participant participant : participants.subList(rankedCount, participants.size())) {
            results.add(createResult(question, participant, 0));
        }
        String digest = computeDigest(roomId, question, winner, entries);
        RulingSummary summary = new RulingSummary(
                roomId, question.getNumber(), question.getCutoffMicros(), winner, entries.size(), digest);
        return new Ranking(
                new SharedRuling(
                        summary, List.copyOf(entries.subList(0, Math.min(entries.size(), RulingSummary.TOP_COUNT)))),
                results);
    }

    /** Sorts each run of equal accepted reaction times by hash, and returns how many are within the cutoff. */
    private static int breakTies(List<Participant> participants, String hashPrefix, long cutoffMicros) {
        int start = 0;
        int rankedCount = 0;
        while (getAcceptedReaction(participants, start) != Long.MAX_VALUE) {
            int end = start + 1;
            while (getAcceptedReaction(participants, end) == getAcceptedReaction(participants, start)) {
                end++;
            }
            if (end - start > 1) {
                List<Participant> tied = participants.subList(start, end);
                Map<byte[], Participant> byHash = new TreeMap<>(Arrays::compareUnsigned);
                tied.forEach(
                        participant -> byHash.put(Sha256.hashText(hashPrefix + participant.playerId()), participant));
                Collections.copy(tied, List.copyOf(byHash.values()));
            }
            if (getAcceptedReaction(participants, start) <= cutoffMicros) {
                rankedCount = end;
            }
            start = end;
        }
        return rankedCount;
    }

    /** Returns {@link Long#MAX_VALUE} unless there is an accepted answer at {@code index}. */
    private static long getAcceptedReaction(List<Participant> participants, int index) {
        JudgedAnswer judged =
                index < participants.size() ? participants.get(index).judged() : null;
        return (judged == null || judged.refusal() != null)
                ? Long.MAX_VALUE
                : judged.answer().reactionMicros();
    }

    private static PlayerResult createResult(Question question, Participant participant, int rank) {
        JudgedAnswer judged = participant.judged();
        Boolean correct = (judged == null || question.getSettings().correctChoices() == null)
                ? null
                : Boolean.valueOf(question.isQualifying(judged.answer()));
        return new PlayerResult(
                participant.playerId(), participant.eligible(), participant.passed(), judged, rank, correct);
    }

    /** Hashes the encoding that docs/protocol.md publishes for offline verification. */
    private static String computeDigest(
            String roomId, Question question, @Nullable String winner, List<RankingEntry> entries) {
        DigestWriter digest = new DigestWriter()
                .writeString(DIGEST_FORMAT)
                .writeString(roomId)
                .writeInt(question.getNumber())
                .writeLong(question.getCutoffMicros())
                .writeString(winner)
                .writeInt(entries.size());
        for (RankingEntry entry : entries) {
            Boolean correct = entry.correct();
            digest.writeString(entry.playerId())
                    .writeLong(entry.reactionMicros())
                    .writeString(entry.choice())
                    .writeByte(correct == null ? 2 : correct ? 1 : 0)
                    .writeInt(entry.flags().size());
            entry.flags().forEach(digest::writeString);
        }
        return digest.finishHex();
    }
}
