package io.fairbuzz.loadtest.check;

import io.fairbuzz.loadtest.history.PlayerRecord;
import io.fairbuzz.loadtest.history.QuestionRecord;
import io.fairbuzz.loadtest.history.QuestionRecord.RulingRead;
import io.fairbuzz.loadtest.history.RoomHistory;
import io.fairbuzz.loadtest.workload.QuestionRules;
import io.fairbuzz.protocol.host.Ruling;
import java.util.function.BiConsumer;

/** Checks the complete history of a room. */
public final class HistoryChecker {
    private HistoryChecker() {}

    public static void checkRoom(RoomHistory room, QuestionRules rules, Findings findings) {
        for (PlayerRecord player : room.players) {
            String prefix = "room " + room.roomId + " player " + player.playerId + ": ";
            player.protocolErrors.forEach(error -> findings.addViolation(Violation.PROTOCOL_ERROR, prefix + error));
            if (player.welcomeReadAt == 0 && player.leftAt == 0) {
                findings.addViolation(Violation.MISSING_DELIVERY, prefix + "no welcome");
            }
            findings.addCount(player.link, Findings.Counter.RECONNECTIONS, Math.max(0, player.connectionCount - 1));
            findings.addCount(player.link, Findings.Counter.POSTPONED_HEDGES, player.postponedHedgeCount);
        }
        room.questions.forEach(question -> checkQuestion(room, question, rules, findings));
    }

    private static void checkQuestion(
            RoomHistory room, QuestionRecord question, QuestionRules rules, Findings findings) {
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
        RulingChecker.checkRuling(ruling, rules, violations);
        new AnswerChecker(room, question, ruling, rules, findings).checkPlayers();
    }
}
