package io.fairbuzz.core.log;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.archive.FeedItem;
import io.fairbuzz.core.archive.LateWinner;
import io.fairbuzz.core.archive.QuestionOutcome;
import io.fairbuzz.core.archive.RulingHeader;
import io.fairbuzz.core.archive.StoredJudgement;
import io.fairbuzz.core.grading.Grader;
import io.fairbuzz.core.model.AnswerKey;
import io.fairbuzz.core.model.JudgedAnswer;
import io.fairbuzz.core.model.PlayerResult;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.RankingEntry;
import io.fairbuzz.core.model.ShowVerdict;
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

    /** {@code grader} is null if the question has no correct choices. */
    private record Rules(
            @Nullable QuestionSettings settings,
            @Nullable AnswerKey overridingKey,
            @Nullable Grader grader,
            @Nullable RankingEntry entryToBeat) {}

    private final Archive archive;
    private final RulingHeader header;
    private final String roomId;
    private final int question;
    private final QuestionOutcome outcome;
    private final Set<String> disqualified;
    private final @Nullable AnswerKey regradedKey;

    /** Null before {@link #loadRules}. */
    private @Nullable Rules rules;

    /** {@code outcome} is the one after {@code judgements}. */
    public LateWinners(
            Archive archive, RulingHeader header, List<StoredJudgement> judgements, QuestionOutcome outcome) {
        this.archive = archive;
        this.header = header;
        this.roomId = header.summary().roomId();
        this.question = header.summary().question();
        ShowVerdict verdict = header.isSeal() ? archive.getShows().findVerdict(roomId, question) : null;
        this.outcome = header.isSeal() ? findShowOutcome(verdict, outcome) : outcome;
        // A closed room gets no copies of its show's judgements.
        this.disqualified =
                verdict == null ? StoredJudgement.collectDisqualified(judgements) : Set.copyOf(verdict.disqualified());
        this.regradedKey = verdict == null ? StoredJudgement.findRegradedKey(judgements) : verdict.regradedKey();
    }

    public static LateWinners load(Archive archive, RulingHeader header) {
        List<StoredJudgement> judgements = archive.listJudgements(
                header.summary().roomId(), header.summary().question());
        return new LateWinners(archive, header, judgements, archive.readOutcome(header, judgements));
    }

    /** In a show, a late answer must beat the show's winner. It beats nobody before the room knows who that is. */
    private static QuestionOutcome findShowOutcome(@Nullable ShowVerdict verdict, QuestionOutcome roomOutcome) {
        if (verdict == null || verdict.voided()) {
            return QuestionOutcome.VOID;
        }
        return verdict.ruling().hasRanking()
                ? new QuestionOutcome(false, verdict.winner(), verdict.winnerVerified())
                : roomOutcome;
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

    /** Without a regrade, a reported answer beats every later winner too, so an erased one needs no tie-break by its player ID. */
    private boolean isUnresolved(LateWinner late) {
        if (late.isErased()) {
            return !outcome.voided() && !late.equals(LateWinner.ERASED_AND_DISQUALIFIED);
        }
        JudgedAnswer answer =
                loadRules().overridingKey() == null ? null : archive.findLateAnswer(roomId, question, late.playerId());
        return answer == null
                ? beatsWinner(late.playerId(), late.reactionMicros())
                : wouldHaveWon(late.playerId(), answer);
    }

    public boolean wouldHaveWon(String playerId, JudgedAnswer late) {
        Grader grader = loadRules().grader();
        boolean isNearer = grader != null
                && canWin(playerId)
                && grader.isNearer(late.answer().choice());
        return (isNearer || beatsWinner(playerId, late.answer().reactionMicros())) && isValid(playerId, late);
    }

    /** Call before erasing the late answer of a player who can win. A later disqualification may make it the fastest. */
    void keepReactionTime(String playerId, JudgedAnswer late) {
        long reactionMicros = late.answer().reactionMicros();
        if (isValid(playerId, late) && !listReported().contains(new LateWinner(playerId, reactionMicros))) {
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

    /** Call after a judgement has given the question another winner, or none. */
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
        archive.getLateWinners().scanLateAnswers(roomId, question, (playerId, late) -> {
            LateWinner winner = new LateWinner(playerId, late.answer().reactionMicros());
            if (filter.test(late) && wouldHaveWon(playerId, late) && !winners.contains(winner)) {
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
    private boolean isValid(String playerId, JudgedAnswer late) {
        QuestionSettings settings = loadRules().settings();
        Grader grader = loadRules().grader();
        String choice = late.answer().choice();
        long reactionMicros = late.answer().reactionMicros();
        // Only a ruling of version 6 shows that no replica of an earlier release applies the same records.
        return settings != null
                && (header.evidence().sinceVersion6()
                        || !ReactionBounds.exceedsRoundTripOfVersion5(reactionMicros, late.evidence()))
                && (grader == null || grader.isCorrect(playerId, choice) || grader.isNearer(choice))
                && ReactionBounds.findViolation(reactionMicros, late.evidence(), settings, Long.MAX_VALUE) == null;
    }

    private Rules loadRules() {
        if (rules == null) {
            QuestionSettings settings = archive.findQuestionBody(header);
            AnswerKey overridingKey = Grader.findOverridingKey(settings, regradedKey);
            AnswerKey key = overridingKey == null && settings != null ? settings.findAnswerKey() : overridingKey;
            RankingEntry entryToBeat = findEntryToBeat(overridingKey);
            rules = new Rules(settings, overridingKey, Grader.createForOutcome(key, entryToBeat), entryToBeat);
        }
        return rules;
    }

    /** An incomplete ruling has no winner, so a late answer must beat its fastest qualifying answer. */
    private @Nullable RankingEntry findEntryToBeat(@Nullable AnswerKey key) {
        if (!header.incomplete()) {
            return outcome.winner();
        }
        PlayerResult fastestAccepted =
                new QualifyingResults(archive, header, disqualified, key).findQualifyingResult(0);
        return fastestAccepted == null ? null : fastestAccepted.toRankingEntry();
    }

    private boolean canWin(String playerId) {
        return !outcome.voided() && !disqualified.contains(playerId);
    }

    private boolean beatsWinner(String playerId, long reactionMicros) {
        if (!canWin(playerId)) {
            return false;
        }
        RankingEntry winner = loadRules().entryToBeat();
        if (winner == null || reactionMicros != winner.reactionMicros()) {
            return winner == null || reactionMicros < winner.reactionMicros();
        }
        // An erased answer has no tie hash.
        if (playerId.isEmpty() || winner.playerId().isEmpty()) {
            return true;
        }
        return Arrays.compareUnsigned(computeTieHash(playerId), computeTieHash(winner.playerId())) < 0;
    }

    private byte[] computeTieHash(String playerId) {
        return TieHashes.computeTieHash(roomId, question, header.show(), playerId);
    }
}
