package io.fairbuzz.core.log;

import static java.util.Objects.requireNonNull;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.archive.LateWinner;
import io.fairbuzz.core.archive.PlayerErasure;
import io.fairbuzz.core.archive.PlayerErasureStore;
import io.fairbuzz.core.archive.RulingHeader;
import io.fairbuzz.core.archive.StoredJudgement;
import io.fairbuzz.core.grading.Grader;
import io.fairbuzz.core.model.AnswerEvidence;
import io.fairbuzz.core.model.JudgedAnswer;
import io.fairbuzz.core.model.PlayerResult;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.RoomIds;
import io.fairbuzz.core.model.ShowVerdict;
import io.fairbuzz.core.timing.DelayFlags;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Applies the records that erase one player from a room. They change no ranking and no outcome, and no later judgement finds another
 * winner because of them.
 */
final class PlayerErasures {
    /** In units of one question without lists or judgements. Replicas must agree on the steps, so the costs are part of the log's format. */
    private static final int STEP_COST = 16;

    private static final int JUDGEMENTS_PER_COST = 64;
    private static final int LISTED_PLAYERS_PER_COST = 512;

    /** Bounds the search for the runner-up of an erased answer. */
    private static final int MAX_RIVAL_COUNT = 128;

    private final Archive archive;
    private final PlayerErasureStore erasures;

    PlayerErasures(Archive archive) {
        this.archive = archive;
        this.erasures = archive.getPlayerErasures();
    }

    /** A repeated request keeps the progress of an unfinished erasure, so that retries after a timeout end. */
    boolean startErasure(@Nullable Room room, String playerId) {
        if (room == null) {
            return false;
        }
        int lastQuestion = room.getLastQuestion();
        // A restored room also has the bodies and judgements of questions that the backup holds no ruling of.
        while (archive.findStoredBody(room.getId(), lastQuestion + 1) != null) {
            lastQuestion++;
        }
        PlayerErasure unfinished = erasures.findErasure(room.getId(), playerId);
        erasures.putErasure(new PlayerErasure(
                room.getId(), playerId, unfinished == null ? 1 : unfinished.nextQuestion(), lastQuestion));
        archive.getRoster().erasePlayer(room.getId(), playerId);
        return true;
    }

    boolean restartErasure(String roomId, String playerId) {
        PlayerErasure unfinished = erasures.findErasure(roomId, playerId);
        if (unfinished != null) {
            erasures.putErasure(new PlayerErasure(roomId, playerId, 1, unfinished.lastQuestion()));
        }
        return unfinished != null;
    }

    /** Returns false if the erasure has finished, or awaits the ruling of the open question. {@code room} is null if it is deleted. */
    boolean continueErasure(@Nullable Room room, LogRecord.ContinuePlayerErasure step) {
        String roomId = step.roomId();
        String playerId = step.playerId();
        PlayerErasure erasure = erasures.findErasure(roomId, playerId);
        if (erasure != null && room != null) {

            int lastQuestion = erasure.lastQuestion();
            int lastErasable = room.getLastQuestion() == lastQuestion && isUndecided(archive, room, playerId)
                    ? lastQuestion - 1
                    : lastQuestion;
            int question = erasure.nextQuestion();
            for (int cost = 0; cost < STEP_COST && question <= lastErasable; question++) {
                cost += eraseFromQuestion(room, question, step);
            }
            if (question <= lastQuestion) {
                erasures.putErasure(new PlayerErasure(roomId, playerId, question, lastQuestion));
                return question <= lastErasable;
            }
        }
        // Also without a stored erasure, because this record has put the player's ID into the log.
        erasures.finishErasure(roomId, playerId);
        return false;
    }

    /** Returns whether the player is part of the room's last question, and that is open or awaits its show's verdict. */
    static boolean isUndecided(Archive archive, Room room, String playerId) {
        Question open = room.getOpenQuestion();
        if (open != null) {
            return open.mentionsPlayer(playerId);
        }
        RulingHeader header = archive.findRuling(room.getId(), room.getLastRuled());
        return header != null
                && header.isSeal()
                && archive.getShows().findVerdict(room.getId(), room.getLastRuled()) == null
                && archive.findResult(header, playerId) != null;
    }

    /** Returns the cost of the work. */
    private int eraseFromQuestion(Room room, int question, LogRecord.ContinuePlayerErasure step) {
        String playerId = step.playerId();
        List<StoredJudgement> judgements = archive.listJudgements(room.getId(), question);
        StoredJudgement disqualification = Judgements.findJudgement(judgements, playerId);
        if (disqualification != null) {
            archive.putJudgement(
                    room.getId(),
                    question,
                    new StoredJudgement(
                            disqualification.sequence(),
                            playerId,
                            PlayerErasure.ERASED_REASON,
                            disqualification.outcome(),
                            disqualification.attribution(),
                            null));
        }
        int listedCount = eraseFromLists(room.getId(), question, playerId);
        RulingHeader header = archive.findRuling(room.getId(), question);
        if (header != null) {
            boolean canWin =
                    !room.isClosed() && disqualification == null && Judgements.findJudgement(judgements, null) == null;
            archive.updateResult(header, playerId, (position, result) -> {
                Grader grader = CurrentGrading.findGrader(archive, header);
                boolean qualifies =
                        canWin && isAcceptedAndNotIncorrect(grader == null ? result : grader.gradeResult(result));
                if (isUnrankedInPartition(header, result, qualifies)) {
                    return PlayerResult.ERASED;
                }
                if (result.rank() > 0 || (qualifies && hasUnrankedSuccessors(header))) {
                    // The result keeps its ID, so a guest with that name would inherit its points.
                    if (step.reservesPlayerId()) {
                        archive.getGuests().reservePlayerId(room.getId(), playerId);
                    }
                    return eraseEvidence(header, position, result, StoredJudgement.collectDisqualified(judgements));
                }
                return qualifies && header.incomplete() && step.keepsReactionTimes()
                        ? result.toAnonymousReaction()
                        : PlayerResult.ERASED;
            });
            JudgedAnswer late = archive.findLateAnswer(room.getId(), question, playerId);
            if (late != null) {
                if (canWin && step.keepsLateReactions()) {
                    LateWinners.load(archive, header).keepReactionTime(playerId, late);
                }
                eraseLateAnswer(room.getId(), question, playerId, disqualification != null);
            }
        }
        // Only some replicas have the body of a ruling of release 0.1.0.
        boolean hasReplicatedBody = header == null || header.summary().closeReason() != null;
        return 1
                + judgements.size() / JUDGEMENTS_PER_COST
                + (hasReplicatedBody ? listedCount / LISTED_PLAYERS_PER_COST : 0);
    }

    /** Keeps the body's hash, so that a retry of the opening still succeeds. Returns the former size of the lists. */
    private int eraseFromLists(String roomId, int question, String playerId) {
        QuestionSettings body = archive.findStoredBody(roomId, question);
        if (body != null && body.listsPlayer(playerId)) {
            archive.putQuestionBody(
                    roomId,
                    question,
                    body.withPlayerLists(
                            omitPlayer(body.excludedPlayers(), playerId),
                            body.allowedPlayers() == null ? null : omitPlayer(body.allowedPlayers(), playerId),
                            body.bodyHash()));
        }
        return body == null ? 0 : body.countListedPlayers();
    }

    private static List<String> omitPlayer(List<String> playerIds, String playerId) {
        return playerIds.stream().filter(listedId -> !listedId.equals(playerId)).toList();
    }

    private void eraseLateAnswer(String roomId, int question, String playerId, boolean disqualified) {

        archive.deleteLateAnswer(roomId, question, playerId);
        List<LateWinner> winners = archive.getLateWinners().listWinners(roomId, question);
        for (int index = 0; index < winners.size(); index++) {
            LateWinner winner = winners.get(index);
            if (winner.playerId().equals(playerId)) {
                archive.getLateWinners()
                        .putWinner(
                                roomId,
                                question,
                                index + 1,
                                disqualified ? LateWinner.ERASED_AND_DISQUALIFIED : winner.withoutPlayer());
            }
        }
    }

    /** A partition ranks every accepted answer, but only its show's ranks and possible successors are public. */
    private boolean isUnrankedInPartition(RulingHeader header, PlayerResult result, boolean qualifies) {
        String roomId = header.summary().roomId();
        ShowVerdict verdict = RoomIds.isPartition(roomId)
                ? archive.getShows().findVerdict(roomId, header.summary().question())
                : null;
        if (verdict == null || !verdict.ruling().hasRanking()) {
            return verdict != null;
        }
        return !qualifies
                && ShowResults.load(archive, header).getPosition(result.rank())
                        > verdict.ruling().summary().rankedCount();
    }

    /** Returns whether disqualifications can make an unranked answer the winner. */
    private static boolean hasUnrankedSuccessors(RulingHeader header) {
        return header.evidence().hasCollectionLimit() && !header.incomplete();
    }

    private static boolean isAcceptedAndNotIncorrect(PlayerResult result) {
        return result.judged() != null && result.judged().refusal() == null && !Boolean.FALSE.equals(result.correct());
    }

    /** Replaces the measurements with the verdict that they would give a winner now. Later disqualifications only widen the margin. */
    private PlayerResult eraseEvidence(
            RulingHeader header, int position, PlayerResult result, Set<String> disqualified) {
        long nextReactionMicros = findNextReaction(header, position, disqualified);
        JudgedAnswer judged =
                Judgements.flagSuccessor(header, position + 1, requireNonNull(result.judged()), nextReactionMicros);
        // A margin in one room proves no win in a show.
        AnswerEvidence erased = judged.evidence()
                .eraseMeasurements(
                        judged.evidence().unexplainedDelay(),
                        !header.isSeal() && DelayFlags.isVerified(judged, nextReactionMicros));
        return result.withRank(result.rank(), new JudgedAnswer(judged.answer(), null, erased));
    }

    /** Returns the reaction time that limits the margin of the answer at {@code position}, or a lower bound of it. */
    private long findNextReaction(RulingHeader header, int position, Set<String> disqualified) {
        long limitMicros = Judgements.getMarginLimitMicros(header);
        long reactionMicros = 0;
        List<PlayerResult> rivals = archive.readResults(header, position + 1, MAX_RIVAL_COUNT);
        for (PlayerResult rival : rivals) {
            if (rival.isErased()) {
                continue;
            }
            JudgedAnswer judged = rival.judged();
            if (judged == null || judged.refusal() != null) {
                return limitMicros;
            }
            reactionMicros = Math.min(limitMicros, judged.answer().reactionMicros());
            if (!Boolean.FALSE.equals(rival.correct()) && !disqualified.contains(rival.playerId())) {
                return reactionMicros;
            }
        }
        return rivals.size() < MAX_RIVAL_COUNT ? limitMicros : reactionMicros;
    }
}
