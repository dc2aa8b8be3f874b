package io.fairbuzz.core.log;

import static java.util.Objects.requireNonNull;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.archive.FeedItem;
import io.fairbuzz.core.archive.PlayerErasure;
import io.fairbuzz.core.archive.QuestionOutcome;
import io.fairbuzz.core.archive.RulingHeader;
import io.fairbuzz.core.archive.StoredJudgement;
import io.fairbuzz.core.model.CloseEvidence;
import io.fairbuzz.core.model.JudgedAnswer;
import io.fairbuzz.core.model.PlayerResult;
import io.fairbuzz.core.model.RankingEntry;
import io.fairbuzz.core.timing.DelayFlags;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Applies voids and disqualifications. Each is stored with the outcome after it, which no later release recomputes. */
public final class Judgements {
    /** For each question. */
    public static final int MAX_DISQUALIFICATION_COUNT = 1_000;

    private final Archive archive;
    private final Feed feed;
    private final RoomLifecycle lifecycle;

    Judgements(Archive archive, Feed feed, RoomLifecycle lifecycle) {
        this.archive = archive;
        this.feed = feed;
        this.lifecycle = lifecycle;
    }

    /** Returns the disqualification of {@code playerId} among {@code judgements}, or the void if that is null. */
    public static @Nullable StoredJudgement findJudgement(List<StoredJudgement> judgements, @Nullable String playerId) {
        return judgements.stream()
                .filter(judgement -> Objects.equals(judgement.playerId(), playerId))
                .findFirst()
                .orElse(null);
    }

    /** Returns whether the player had a seat at the opening of the question, or has a bound answer. */
    public static boolean isParticipant(Archive archive, Room room, int question, String playerId) {
        Question open = room.findOpenQuestion(question);
        if (open != null) {
            return open.findParticipant(playerId) != null;
        }
        RulingHeader header = archive.findRuling(room.getId(), question);
        return header != null && archive.findResult(header, playerId) != null;
    }

    boolean addJudgement(Room room, LogRecord.Judge record) {
        int question = record.question();
        String playerId = record.playerId();
        List<StoredJudgement> earlier = archive.listJudgements(room.getId(), question);
        if (question < 1 || question > room.getLastQuestion() || findJudgement(earlier, playerId) != null) {
            return false;
        }
        if (playerId != null
                && (StoredJudgement.collectDisqualified(earlier).size() >= MAX_DISQUALIFICATION_COUNT
                        || !isParticipant(archive, room, question, playerId))) {
            return false;
        }
        // An unfinished erasure may have passed this question, and a repeated request does not visit it again.
        boolean isBeingErased =
                playerId != null && archive.getPlayerErasures().findErasure(room.getId(), playerId) != null;
        String reason = isBeingErased ? PlayerErasure.ERASED_REASON : record.reason();
        StoredJudgement judgement = new StoredJudgement(earlier.size() + 1, playerId, reason, null);
        RulingHeader header = archive.findRuling(room.getId(), question);
        if (header == null) {
            archive.putJudgement(room.getId(), question, judgement);
            lifecycle.updateHeader(room, room.header.withLastJudgedWhileOpen(question));
        } else {
            completeJudgement(header, earlier, judgement);
        }
        return true;
    }

    /** Completes the judgements that were made before the ruling {@code header}. */
    void completeEarlyJudgements(RulingHeader header) {
        List<StoredJudgement> completed = new ArrayList<>();
        for (StoredJudgement judgement : archive.listJudgements(
                header.summary().roomId(), header.summary().question())) {
            completed.add(completeJudgement(header, completed, judgement));
        }
    }

    private StoredJudgement completeJudgement(
            RulingHeader header, List<StoredJudgement> earlier, StoredJudgement judgement) {
        QuestionOutcome outcome = archive.readOutcome(header, earlier);
        RankingEntry winner = outcome.winner();
        boolean replacesWinner = winner != null && winner.playerId().equals(judgement.playerId());
        if (judgement.playerId() == null) {
            outcome = QuestionOutcome.VOID;
        } else if (replacesWinner) {
            outcome =
                    findNextWinner(header, requireNonNull(winner).rank(), StoredJudgement.collectDisqualified(earlier));
        }
        StoredJudgement completed =
                new StoredJudgement(judgement.sequence(), judgement.playerId(), judgement.reason(), outcome);
        String roomId = header.summary().roomId();
        int question = header.summary().question();
        archive.putJudgement(roomId, question, completed);
        feed.appendItem(new FeedItem(FeedItem.Type.JUDGEMENT, roomId, question, completed.sequence()));
        if (replacesWinner || header.incomplete()) {
            // The store may also hold later early judgements, which have no outcome yet.
            List<StoredJudgement> judgements = new ArrayList<>(earlier);
            judgements.add(completed);
            new LateWinners(archive, header, judgements, outcome).reportStoredAnswers(feed);
        }
        return completed;
    }

    private QuestionOutcome findNextWinner(RulingHeader header, int afterRank, Set<String> disqualified) {
        PlayerResult winner = QualifyingResults.findQualifyingResult(archive, header, afterRank, disqualified);
        if (winner == null) {
            return new QuestionOutcome(false, null, false);
        }
        PlayerResult runnerUp = QualifyingResults.findQualifyingResult(archive, header, winner.rank(), disqualified);
        long limitMicros = getMarginLimitMicros(header);
        long nextReactionMicros = runnerUp == null
                ? limitMicros
                : Math.min(limitMicros, runnerUp.toRankingEntry().reactionMicros());
        JudgedAnswer judged = flagSuccessor(header, winner.rank(), requireNonNull(winner.judged()), nextReactionMicros);
        CloseEvidence.Reason closeReason = header.summary().closeReason();
        boolean verified = closeReason != null
                && !closeReason.mayLackAnswers()
                && DelayFlags.isVerified(judged, nextReactionMicros);
        return new QuestionOutcome(false, winner.withRank(winner.rank(), judged).toRankingEntry(), verified);
    }

    /** Players were told to pass at this reaction time, so an answer past it may have had a faster rival. */
    static long getMarginLimitMicros(RulingHeader header) {
        return Math.max(header.summary().cutoffMicros(), header.evidence().collectionLimitMicros());
    }

    /** Sets the flag of an answer for which neither the ruling nor an erasure has done so. */
    static JudgedAnswer flagSuccessor(RulingHeader header, int rank, JudgedAnswer judged, long nextReactionMicros) {
        if (rank <= header.summary().rankedCount() || judged.evidence().isErased()) {
            return judged;
        }
        // Negative past the collection limit, where a faster player may have been told to pass.
        long marginMicros = nextReactionMicros - judged.answer().reactionMicros();
        if (!judged.evidence().collectsSuccessors()) {
            marginMicros = Math.max(0, marginMicros);
        }
        return judged.withUnexplainedDelay(
                DelayFlags.isFlagged(DelayFlags.computeUnexplainedMicros(judged), marginMicros));
    }
}
