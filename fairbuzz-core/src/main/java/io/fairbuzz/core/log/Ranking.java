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
import org.jspecify.annotations.Nullable;

/** The outcome of a question: a function of its bound answers alone. {@code results} starts with the ranked players, in rank order. */
public record Ranking(SharedRuling shared, List<PlayerResult> results) {
    private static final String DIGEST_FORMAT = "fairbuzz-ruling-1";

    /** An accepted answer within the cutoff. Its tie-breaking hash is computed only for a tie. */
    private static final class Candidate implements Comparable<Candidate> {
        final Participant participant;
        final long reactionMicros;
        private final String hashPrefix;
        private byte @Nullable [] tieHash;

        Candidate(Participant participant, long reactionMicros, String hashPrefix) {
            this.participant = participant;
            this.reactionMicros = reactionMicros;
            this.hashPrefix = hashPrefix;
        }

        @Override
        public int compareTo(Candidate other) {
            int order = Long.compare(reactionMicros, other.reactionMicros);
            return order != 0 ? order : Arrays.compareUnsigned(getTieHash(), other.getTieHash());
        }

        private byte[] getTieHash() {
            if (tieHash == null) {
                tieHash = Sha256.hashText(hashPrefix + participant.playerId());
            }
            return tieHash;
        }
    }

    public static Ranking rankAnswers(String roomId, Question question) {
        String hashPrefix = roomId + ":" + question.getNumber() + ":";
        List<Candidate> candidates = new ArrayList<>(question.getAnswerCount());
        List<PlayerResult> unranked = new ArrayList<>();
        for (Participant participant : question.getParticipants()) {
            JudgedAnswer judged = participant.judged();
            if (judged != null
                    && judged.refusal() == null
                    && judged.answer().reactionMicros() <= question.getCutoffMicros()) {
                candidates.add(new Candidate(participant, judged.answer().reactionMicros(), hashPrefix));
            } else {
                unranked.add(createResult(question, participant, 0));
            }
        }
        Collections.sort(candidates);

        List<PlayerResult> results = new ArrayList<>(candidates.size() + unranked.size());
        List<RankingEntry> entries = new ArrayList<>(candidates.size());
        String winner = null;
        for (Candidate candidate : candidates) {
            PlayerResult result = createResult(question, candidate.participant, results.size() + 1);
            results.add(result);
            entries.add(result.toRankingEntry());
            if (winner == null && !Boolean.FALSE.equals(result.correct())) {
                winner = result.playerId();
            }
        }
        results.addAll(unranked);
        String digest = computeDigest(roomId, question, winner, entries);
        RulingSummary summary = new RulingSummary(
                roomId, question.getNumber(), question.getCutoffMicros(), winner, entries.size(), digest);
        return new Ranking(
                new SharedRuling(
                        summary, List.copyOf(entries.subList(0, Math.min(entries.size(), RulingSummary.TOP_COUNT)))),
                results);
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
