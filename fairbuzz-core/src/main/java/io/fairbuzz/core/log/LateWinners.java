package io.fairbuzz.core.log;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.archive.FeedItem;
import io.fairbuzz.core.archive.LateWinner;
import io.fairbuzz.core.archive.QuestionOutcome;
import io.fairbuzz.core.archive.RulingHeader;
import io.fairbuzz.core.archive.StoredJudgement;
import io.fairbuzz.core.model.JudgedAnswer;
import io.fairbuzz.core.model.PlayerResult;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.RankingEntry;
import io.fairbuzz.core.timing.ReactionBounds;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds the late answers that beat one question's current outcome, and reports each once in the feed. */
public final class LateWinners {
    /** For each question. */
    static final int MAX_COUNT = 100;

    private final Archive archive;
    private final RulingHeader header;
    private final String roomId;
    private final int question;
    private final QuestionOutcome outcome;
    private final Set<String> disqualified;
    private boolean hasScannedResults;
    private @Nullable PlayerResult fastestAccepted;

    /** {@code outcome} is the one after {@code judgements}. */
    public LateWinners(
            Archive archive, RulingHeader header, List<StoredJudgement> judgements, QuestionOutcome outcome) {
        this.archive = archive;
        this.header = header;
        this.roomId = header.summary().roomId();
        this.question = header.summary().question();
        this.outcome = outcome;
        this.disqualified = StoredJudgement.collectDisqualified(judgements);
    }

    public static LateWinners load(Archive archive, RulingHeader header) {
        List<StoredJudgement> judgements = archive.listJudgements(
                header.summary().roomId(), header.summary().question());
        return new LateWinners(archive, header, judgements, archive.readOutcome(header, judgements));
    }

    /** Returns the reported answers that no later judgement has made irrelevant. */
    public List<LateWinner> listUnresolved() {
        return listReported().stream().filter(this::isUnresolved).toList();
    }

    /**
     * Like {@link #listUnresolved}, followed by the answers without a feed event that beat the outcome: the fastest one that
     * was erased before it did so, and those of protocol version 2.
     */
    public List<LateWinner> listAllUnresolved() {
        List<LateWinner> winners = new ArrayList<>(listUnresolved());
        Long erasedMicros = archive.getLateWinners().findErasedReaction(roomId, question);
        if (erasedMicros != null && beatsWinner("", erasedMicros)) {
            winners.add(new LateWinner("", erasedMicros));
        }
        // A ruling with a collection limit has protocol version 3, and so have the answers after it.
        if (!header.evidence().hasCollectionLimit()) {
            collectStoredWinners(winners, late -> !isReportable(late));
        }
        return winners.subList(0, Math.min(winners.size(), MAX_COUNT));
    }

    /** A reported answer beats every later winner too, so an erased one needs no tie-break by its player ID. */
    private boolean isUnresolved(LateWinner late) {
        return late.isErased()
                ? !outcome.voided() && !late.equals(LateWinner.ERASED_AND_DISQUALIFIED)
                : beatsWinner(late.playerId(), late.reactionMicros());
    }

    public boolean wouldHaveWon(String playerId, JudgedAnswer late) {
        return beatsWinner(playerId, late.answer().reactionMicros()) && isValid(late, archive.findQuestionBody(header));
    }

    /** Call before erasing the late answer of a player who can win. A later disqualification may make it the fastest. */
    void keepReactionTime(String playerId, JudgedAnswer late) {
        long reactionMicros = late.answer().reactionMicros();
        if (isValid(late, archive.findQuestionBody(header))
                && !listReported().contains(new LateWinner(playerId, reactionMicros))) {
            archive.getLateWinners().addErasedReaction(roomId, question, reactionMicros);
        }
    }

    /** Call once for a late answer that has just been stored. */
    void reportAnswer(String playerId, JudgedAnswer late, Feed feed) {
        if (isReportable(late) && wouldHaveWon(playerId, late)) {
            appendItem(
                    new LateWinner(playerId, late.answer().reactionMicros()),
                    listReported().size() + 1,
                    feed);
        }
    }

    /** Call after a disqualification has given the question a slower winner, or none. */
    void reportStoredAnswers(Feed feed) {
        List<LateWinner> winners = new ArrayList<>(listReported());
        int reportedCount = winners.size();
        collectStoredWinners(winners, LateWinners::isReportable);
        for (int index = reportedCount; index < winners.size(); index++) {
            appendItem(winners.get(index), index + 1, feed);
        }
    }

    /** Adds to {@code winners} the stored answers that pass {@code filter} and beat the outcome. */
    private void collectStoredWinners(List<LateWinner> winners, Predicate<JudgedAnswer> filter) {
        QuestionSettings settings = archive.findQuestionBody(header);
        archive.getLateWinners().scanLateAnswers(roomId, question, (playerId, late) -> {
            LateWinner winner = new LateWinner(playerId, late.answer().reactionMicros());
            if (filter.test(late)
                    && beatsWinner(playerId, winner.reactionMicros())
                    && isValid(late, settings)
                    && !winners.contains(winner)) {
                winners.add(winner);
            }
            return winners.size() < MAX_COUNT;
        });
    }

    private void appendItem(LateWinner winner, int sequence, Feed feed) {
        if (sequence <= MAX_COUNT) {
            archive.getLateWinners().putWinner(roomId, question, sequence, winner);
            feed.appendItem(new FeedItem(FeedItem.Type.LATE_WINNER, roomId, question, sequence));
        }
    }

    private List<LateWinner> listReported() {
        return archive.getLateWinners().listWinners(roomId, question);
    }

    /** A record of protocol version 2 takes no feed position, because release 0.2.0 may have applied it too. */
    private static boolean isReportable(JudgedAnswer late) {
        return late.evidence().hasPromptDelay();
    }

    /** A long delay alone does not count against {@code late}: it is the cause of the loss that the host is to review. */
    private static boolean isValid(JudgedAnswer late, @Nullable QuestionSettings settings) {
        String choice = late.answer().choice();
        long reactionMicros = late.answer().reactionMicros();
        return settings != null
                && (settings.correctChoices() == null
                        || (choice != null && settings.correctChoices().contains(choice)))
                && ReactionBounds.findViolation(reactionMicros, late.evidence(), settings, Long.MAX_VALUE) == null;
    }

    /** An incomplete ruling has no winner, so a late answer must beat its fastest qualifying answer. */
    private @Nullable RankingEntry findEntryToBeat() {
        if (!header.incomplete()) {
            return outcome.winner();
        }
        if (!hasScannedResults) {
            fastestAccepted = QualifyingResults.findQualifyingResult(archive, header, 0, disqualified);
            hasScannedResults = true;
        }
        return fastestAccepted == null ? null : fastestAccepted.toRankingEntry();
    }

    private boolean beatsWinner(String playerId, long reactionMicros) {
        if (outcome.voided() || disqualified.contains(playerId)) {
            return false;
        }
        RankingEntry winner = findEntryToBeat();
        if (winner == null || reactionMicros != winner.reactionMicros()) {
            return winner == null || reactionMicros < winner.reactionMicros();
        }
        // An erased answer has no tie hash.
        if (playerId.isEmpty() || winner.playerId().isEmpty()) {
            return true;
        }
        byte[] winnerHash = RankingBuilder.computeTieHash(roomId, question, winner.playerId());
        return Arrays.compareUnsigned(RankingBuilder.computeTieHash(roomId, question, playerId), winnerHash) < 0;
    }
}
