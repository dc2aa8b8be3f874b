package io.fairbuzz.loadtest.check;

import io.fairbuzz.loadtest.history.JudgementHistory;
import io.fairbuzz.loadtest.history.PlayerRecord;
import io.fairbuzz.loadtest.history.QuestionRecord;
import io.fairbuzz.loadtest.history.RoomHistory;
import io.fairbuzz.loadtest.history.RoundRecord;
import io.fairbuzz.loadtest.workload.QuestionRules;
import io.fairbuzz.protocol.host.FeedEvent;
import io.fairbuzz.protocol.host.Judgement;
import io.fairbuzz.protocol.host.LateAnswer;
import io.fairbuzz.protocol.host.Outcome;
import io.fairbuzz.protocol.host.Ruling;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Checks that acknowledged judgements and deletions take effect exactly once, and never roll back. */
record JudgementChecker(RoomHistory room, JudgementHistory history, Findings findings) {
    void checkHistory(IntFunction<QuestionRules> rulesByRound) {
        if (history.failure != null) {
            findings.addViolation(Violation.PROTOCOL_ERROR, "room " + room.roomId + ": " + history.failure);
            return;
        }
        for (QuestionRecord question : room.questions) {
            Ruling ruling = question.ruling;
            if (ruling != null) {
                checkQuestion(ruling, Contender.listContenders(room, ruling, rulesByRound.apply(question.round)));
            }
            Outcome outcome = question.outcome;
            if (outcome != null) {
                checkLateWinnerEvents(outcome);
            }
        }
        history.deletions.forEach(this::checkDeletion);
        findings.judgementCount += history.acknowledged.size();
        findings.deletionCount += history.deletions.size();
    }

    private void checkQuestion(Ruling ruling, List<Contender> contenders) {
        int question = ruling.question();
        List<Judgement> judgements = history.acknowledged.stream()
                .filter(judgement -> judgement.question() == question)
                .toList();
        for (int count = 1; count <= judgements.size(); count++) {
            Judgement judgement = judgements.get(count - 1);
            requireJudgement(
                    judgement.sequence() == count
                            && ruling.digest().equals(judgement.digest())
                            && isWinnerAfter(contenders, judgements, count, judgement.winner()),
                    judgement);
        }
        for (JudgementHistory.OutcomeRead read : history.reads) {
            int count = read.outcome().judgements().size();
            if (read.judgement().question() == question) {
                requireJudgement(
                        count >= read.judgement().sequence()
                                && isWinnerAfter(
                                        contenders,
                                        judgements,
                                        count,
                                        read.outcome().winner())
                                && read.outcome().judgements().equals(judgements.subList(0, count)),
                        read);
            }
        }
        for (PlayerRecord player : room.players) {
            RoundRecord record = player.findRound(question);
            if (record != null) {
                record.outcomes.forEach(frame -> requireJudgement(
                        isWinnerAfter(contenders, judgements, frame.judgementCount(), frame.winner()), frame));
            }
        }
        List<FeedEvent> events = listEvents(room.roomId).stream()
                .filter(event -> Objects.equals(event.question(), question)
                        && !event.type().equals("late_winner"))
                .toList();
        requireJudgement(
                !events.isEmpty()
                        && events.getFirst().type().equals("ruling")
                        && ruling.digest().equals(events.getFirst().digest())
                        && Objects.equals(ruling.winner(), events.getFirst().winner())
                        && events.stream()
                                .skip(1)
                                .map(FeedEvent::judgement)
                                .toList()
                                .equals(judgements),
                "question " + question + " has the events " + events);
    }

    private void checkLateWinnerEvents(Outcome outcome) {
        List<@Nullable LateAnswer> reported = listEvents(room.roomId).stream()
                .filter(event -> Objects.equals(event.question(), outcome.question()))
                .map(FeedEvent::lateAnswer)
                .toList();
        if (outcome.lateWinners().stream().anyMatch(late -> Collections.frequency(reported, late) != 1)) {
            findings.addViolation(Violation.WRONG_LATE_WINNER, "the feed reports " + reported + " for " + outcome);
        }
    }

    private void checkDeletion(JudgementHistory.Deletion deletion) {
        List<String> eventTypes =
                listEvents(deletion.roomId()).stream().map(FeedEvent::type).toList();
        if (!deletion.readStatuses().stream().allMatch(status -> status == 410)
                || deletion.localStatuses().contains(200)
                || !eventTypes.equals(List.of("erased", "room_closed", "room_deleted"))) {
            findings.addViolation(Violation.INCOMPLETE_DELETION, deletion + " has the events " + eventTypes);
        }
    }

    /** Returns whether {@code winner} wins after the first {@code count} of {@code judgements}. */
    private static boolean isWinnerAfter(
            List<Contender> contenders, List<Judgement> judgements, int count, @Nullable String winner) {
        return count <= judgements.size()
                && Optional.ofNullable(winner)
                        .equals(contenders.stream()
                                .map(Contender::playerId)
                                .filter(playerId -> judgements.stream()
                                        .limit(count)
                                        .noneMatch(judgement -> judgement.kind().equals("void")
                                                || playerId.equals(judgement.playerId())))
                                .findFirst());
    }

    private List<FeedEvent> listEvents(String roomId) {
        return history.events.stream()
                .filter(event -> event.roomId().equals(roomId))
                .toList();
    }

    private void requireJudgement(boolean condition, Object observation) {
        if (!condition) {
            findings.addViolation(Violation.WRONG_JUDGEMENT, "room " + room.roomId + ": " + observation);
        }
    }
}
