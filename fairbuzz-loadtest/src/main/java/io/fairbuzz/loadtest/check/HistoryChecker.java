package io.fairbuzz.loadtest.check;

import io.fairbuzz.loadtest.history.PlayerRecord;
import io.fairbuzz.loadtest.history.QuestionRecord;
import io.fairbuzz.loadtest.history.QuestionRecord.RulingRead;
import io.fairbuzz.loadtest.history.RoomHistory;
import io.fairbuzz.loadtest.history.RoundRecord;
import io.fairbuzz.loadtest.workload.QuestionRules;
import io.fairbuzz.protocol.host.Outcome;
import io.fairbuzz.protocol.host.RankingEntry;
import io.fairbuzz.protocol.host.Ruling;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;

/** Checks the complete history of a room. */
public final class HistoryChecker {
    private HistoryChecker() {}

    /** {@code rulesByRound} returns the rules that the host sent for a round. */
    public static void checkRoom(RoomHistory room, IntFunction<QuestionRules> rulesByRound, Findings findings) {
        checkPlayers(room, findings);
        if (room.judgements != null) {
            new JudgementChecker(room, room.judgements, findings).checkHistory(rulesByRound);
        }
        room.questions.forEach(question -> checkQuestion(room, question, rulesByRound.apply(question.round), findings));
    }

    static void checkPlayers(RoomHistory room, Findings findings) {
        for (PlayerRecord player : room.players) {
            String prefix = "room " + room.roomId + " player " + player.playerId + ": ";
            player.protocolErrors.forEach(error -> findings.addViolation(Violation.PROTOCOL_ERROR, prefix + error));
            if (player.welcomeReadAt == 0 && player.leftAt == 0 && player.seatRefusalCount == 0) {
                findings.addViolation(Violation.MISSING_DELIVERY, prefix + "no welcome");
            }
            findings.addCount(player.link, Findings.Counter.RECONNECTIONS, Math.max(0, player.connectionCount - 1));
            findings.addCount(player.link, Findings.Counter.STANDBY_DIALS, player.standbyDialCount);
            findings.addCount(player.link, Findings.Counter.STANDBY_PROMOTIONS, player.standbyPromotionCount);
            findings.addCount(player.link, Findings.Counter.DEPARTURES, player.departures.size());
            findings.addCount(player.link, Findings.Counter.SEATS_REFUSED, Math.min(1, player.seatRefusalCount));
            findings.addCount(player.link, Findings.Counter.POSTPONED_HEDGES, player.postponedHedgeCount);
        }
    }

    static void checkQuestion(RoomHistory room, QuestionRecord question, QuestionRules rules, Findings findings) {
        String prefix = "room " + room.roomId + " question " + question.round + ": ";
        BiConsumer<Violation, String> violations = (kind, text) -> findings.addViolation(kind, prefix + text);
        Ruling ruling = question.ruling;
        if (ruling == null) {
            if (question.openedAt == 0 && room.findFirstRulingReadAt(question.round) == 0) {
                violations.accept(Violation.MISSING_DELIVERY, "not opened: " + question.failure);
            } else if (!question.reads.isEmpty() && question.reads.stream().noneMatch(RulingRead::deniesRuling)) {
                violations.accept(Violation.UNREADABLE_RULING, "the final read failed: " + question.failure);
            } else {
                violations.accept(Violation.LOST_RULING, "no ruling after the run: " + question.failure);
            }
            return;
        }
        findings.rulingCount++;
        if (question.lacksPolledRuling()) {
            violations.accept(Violation.MISSING_DELIVERY, "the long poll returned no ruling: " + question.failure);
        }
        if (!ruling.roomId().equals(room.roomId) || ruling.question() != question.round) {
            violations.accept(
                    Violation.CHANGED_RULING, "read question " + ruling.question() + " of " + ruling.roomId());
        }
        for (RulingRead read : question.reads) {
            if (read.deniesRuling()) {
                violations.accept(Violation.LOST_RULING, read.toString());
            } else if (read.status() != 200) {
                findings.unreadReplicaCount++;
            } else if (!ruling.digest().equals(read.digest())) {
                violations.accept(Violation.CHANGED_RULING, read + ", expected digest " + ruling.digest());
            }
        }
        if (question.reads.stream()
                        .mapToLong(RulingRead::bodyChecksum)
                        .filter(sum -> sum != 0)
                        .distinct()
                        .count()
                > 1) {
            violations.accept(Violation.CHANGED_RULING, "bytes differ: " + question.reads);
        }

        RuledQuestion ruled = RuledQuestion.of(room, question, ruling, rules);
        RulingChecker.checkRuling(ruled, violations);
        if ("time_limit".equals(ruling.closeReason()) && !ruled.reportsWallTimeLimit()) {
            violations.accept(Violation.PROTOCOL_ERROR, "close_reason is time_limit within 60 s of the question");
        }
        findings.wallTimeLimitCount += ruled.reportsWallTimeLimit() ? 1 : 0;
        Map<String, RankingEntry> entries = new HashMap<>();
        ruling.ranking().forEach(entry -> entries.putIfAbsent(entry.playerId(), entry));
        Outcome outcome = question.outcome;
        OutcomeChecker outcomeChecker = outcome == null ? null : new OutcomeChecker(ruled, outcome, findings);
        AnswerChecker answerChecker = new AnswerChecker(ruled, findings);
        DeliveryChecker deliveryChecker = new DeliveryChecker(ruled, findings);
        FairnessChecker fairnessChecker = new FairnessChecker(ruled, findings);
        for (PlayerRecord player : room.players) {
            RoundRecord record = Objects.requireNonNullElseGet(player.findRound(question.round), RoundRecord::new);
            PlayerRound round = new PlayerRound(ruled, player, record, entries.remove(player.playerId));
            deliveryChecker.checkPlayer(round);
            answerChecker.checkPlayer(round);
            if (outcomeChecker != null) {
                outcomeChecker.checkPlayer(round);
            }
            fairnessChecker.checkPlayer(round);
        }
        entries.values()
                .forEach(entry -> violations.accept(Violation.INVALID_ANSWER_ACCEPTED, "unknown player in " + entry));
    }
}
