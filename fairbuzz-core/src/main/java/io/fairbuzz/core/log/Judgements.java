package io.fairbuzz.core.log;

import static java.util.Objects.requireNonNull;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.archive.FeedItem;
import io.fairbuzz.core.archive.PlayerErasure;
import io.fairbuzz.core.archive.QuestionOutcome;
import io.fairbuzz.core.archive.RulingHeader;
import io.fairbuzz.core.archive.StoredJudgement;
import io.fairbuzz.core.model.AnswerKey;
import io.fairbuzz.core.model.CloseEvidence;
import io.fairbuzz.core.model.JudgedAnswer;
import io.fairbuzz.core.model.PlayerResult;
import io.fairbuzz.core.model.RankingEntry;
import io.fairbuzz.core.model.Regrade;
import io.fairbuzz.core.model.WinMargin;
import io.fairbuzz.core.timing.DelayFlags;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Applies voids, disqualifications and regrades. Each is stored with the outcome after it, which no later release recomputes. */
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
                .filter(judgement -> playerId == null ? judgement.isVoid() : playerId.equals(judgement.playerId()))
                .findFirst()
                .orElse(null);
    }

    /** Like {@link #findJudgement(List, String)}, or returns the regrade with the number of {@code regrade}, whose key may differ. */
    public static @Nullable StoredJudgement findJudgement(
            List<StoredJudgement> judgements, @Nullable String playerId, @Nullable Regrade regrade) {
        return regrade == null
                ? findJudgement(judgements, playerId)
                : judgements.stream()
                        .filter(judgement -> judgement.regrade() != null
                                && judgement.regrade().number() == regrade.number())
                        .findFirst()
                        .orElse(null);
    }

    /** Returns whether a judgement is new and within its limit, and whether a regrade has the next number. */
    public static boolean canAppend(
            List<StoredJudgement> earlier, @Nullable String playerId, @Nullable Regrade regrade) {
        if (regrade != null) {
            return regrade.number() <= Regrade.MAX_COUNT
                    && regrade.number() == StoredJudgement.listRegrades(earlier).size() + 1;
        }
        return findJudgement(earlier, playerId) == null
                && (playerId == null
                        || StoredJudgement.collectDisqualified(earlier).size() < MAX_DISQUALIFICATION_COUNT);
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
        if (question < 1
                || question > (record.regrade() == null ? room.getLastQuestion() : room.getLastRuled())
                || !canAppend(earlier, playerId, record.regrade())
                || (playerId != null && !isParticipant(archive, room, question, playerId))) {
            return false;
        }
        String reason = selectReason(room, playerId, record.reason());
        StoredJudgement judgement = new StoredJudgement(
                earlier.size() + 1, playerId, reason, null, feed.createAttribution(record.actor()), record.regrade());
        RulingHeader header = archive.findRuling(room.getId(), question);
        if (header == null) {
            archive.putJudgement(room.getId(), question, judgement);
            lifecycle.updateHeader(room, room.header.withLastJudgedWhileOpen(question));
        } else {
            completeJudgement(header, earlier, judgement);
        }
        return true;
    }

    /** Stores a disqualification or a regrade of a show's ruled question. Its outcome comes from the show's rooms. */
    boolean addShowDisqualification(Room root, int question, StoredJudgement judgement) {
        List<StoredJudgement> earlier = archive.listJudgements(root.getId(), question);
        if (question < 1
                || question > root.getLastRuled()
                || judgement.sequence() != earlier.size() + 1
                || !canAppend(earlier, judgement.playerId(), judgement.regrade())) {
            return false;
        }
        String reason = selectReason(root, judgement.playerId(), judgement.reason());
        archive.putJudgement(
                root.getId(),
                question,
                new StoredJudgement(
                        judgement.sequence(),
                        judgement.playerId(),
                        reason,
                        judgement.outcome(),
                        feed.createAttribution(judgement.attribution().actor()),
                        judgement.regrade()));
        feed.appendItem(new FeedItem(FeedItem.Type.JUDGEMENT, root.getId(), question, judgement.sequence()));
        return true;
    }

    /** An unfinished erasure may have passed the question, and a repeated request does not visit it again. */
    private String selectReason(Room room, @Nullable String playerId, String reason) {
        return playerId != null && archive.getPlayerErasures().findErasure(room.getId(), playerId) != null
                ? PlayerErasure.ERASED_REASON
                : reason;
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
        boolean replacesWinner = judgement.regrade() == null
                ? winner != null && winner.playerId().equals(judgement.playerId())
                : !outcome.voided() && !header.incomplete();
        // The store may also hold later early judgements, which have no outcome yet.
        List<StoredJudgement> judgements = new ArrayList<>(earlier);
        judgements.add(judgement);
        if (judgement.isVoid()) {
            outcome = QuestionOutcome.VOID;
        } else if (replacesWinner) {
            AnswerKey key = CurrentGrading.findOverridingKey(archive, header, judgements);
            outcome = findNextWinner(
                    header,
                    key == null ? requireNonNull(winner).rank() : 0,
                    StoredJudgement.collectDisqualified(judgements),
                    key);
        }
        StoredJudgement completed = judgement.withOutcome(outcome);
        String roomId = header.summary().roomId();
        int question = header.summary().question();
        archive.putJudgement(roomId, question, completed);
        feed.appendItem(new FeedItem(FeedItem.Type.JUDGEMENT, roomId, question, completed.sequence()));
        if (replacesWinner || header.incomplete()) {

            new LateWinners(archive, header, judgements, outcome).reportStoredAnswers(feed);
        }
        return completed;
    }

    /** With a {@code key}, the ruling's flags and an erasure's verdicts rest on the margins to other answers. */
    private QuestionOutcome findNextWinner(
            RulingHeader header, int afterRank, Set<String> disqualified, @Nullable AnswerKey key) {
        QualifyingResults results = new QualifyingResults(archive, header, disqualified, key);
        PlayerResult winner = results.findQualifyingResult(afterRank);
        if (winner == null) {
            return new QuestionOutcome(false, null, false);
        }
        PlayerResult runnerUp = results.findQualifyingResult(winner.rank());
        long limitMicros = getMarginLimitMicros(header);
        long nextReactionMicros = runnerUp == null
                ? limitMicros
                : Math.min(limitMicros, runnerUp.toRankingEntry().reactionMicros());
        JudgedAnswer judged = key == null
                ? flagSuccessor(header, winner.rank(), requireNonNull(winner.judged()), nextReactionMicros)
                : DelayFlags.flagAnswer(requireNonNull(winner.judged()), nextReactionMicros);
        CloseEvidence.Reason closeReason = header.summary().closeReason();
        boolean verified = closeReason != null
                && !closeReason.mayLackAnswers()
                && (key == null || !judged.evidence().isErased())
                && DelayFlags.isVerified(judged, nextReactionMicros);
        return new QuestionOutcome(
                false,
                winner.withRank(winner.rank(), judged).toRankingEntry(),
                verified,
                RulingHeader.recordsMargins(header.evidence()) ? WinMargin.of(judged, nextReactionMicros) : null);
    }

    /** Players were told to pass at this reaction time, so an answer past it may have had a faster rival. */
    static long getMarginLimitMicros(RulingHeader header) {
        return Math.max(header.summary().cutoffMicros(), header.evidence().collectionLimitMicros());
    }

    /** Sets the flag of an answer for which neither the ruling nor an erasure has done so. */
    static JudgedAnswer flagSuccessor(RulingHeader header, int rank, JudgedAnswer judged, long nextReactionMicros) {
        return rank <= header.summary().rankedCount() ? judged : DelayFlags.flagAnswer(judged, nextReactionMicros);
    }
}
