package io.fairbuzz.loadtest.check;

import io.fairbuzz.loadtest.history.PlayerRecord;
import io.fairbuzz.loadtest.history.RoomHistory;
import io.fairbuzz.loadtest.history.RoundRecord;
import io.fairbuzz.loadtest.history.ShowHistory;
import io.fairbuzz.loadtest.history.ShowQuestionRecord;
import io.fairbuzz.loadtest.workload.QuestionRules;
import io.fairbuzz.protocol.show.ShowRuling;
import io.fairbuzz.protocol.show.ShowVerifier;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.stream.Collectors;

/**
 * Checks the complete history of a show. A show keeps the promises of one room that has all its players, so {@link
 * HistoryChecker} checks that room. This class adds the openings, the secrecy and the eliminations.
 */
public final class ShowChecker {
    /** A node and the generator read the wall clock at different times. */
    private static final long SCHEDULE_TOLERANCE_MICROS = 10_000;

    private final ShowHistory show;
    private final List<RoomHistory> rooms;
    private final RoomHistory joined;
    private final Findings findings;
    private final ShowAdmissions admissions;

    private ShowChecker(ShowHistory show, List<RoomHistory> rooms, Findings findings) {
        this.show = show;
        this.rooms = rooms;
        this.findings = findings;
        this.joined = show.joinRooms(rooms);
        this.admissions = new ShowAdmissions(joined.players);
    }

    /** {@code rooms} has one element for a huge game. {@code rulesByRound} returns the rules without eliminations. */
    public static void checkShow(
            ShowHistory show, List<RoomHistory> rooms, IntFunction<QuestionRules> rulesByRound, Findings findings) {
        ShowChecker checker = new ShowChecker(show, rooms, findings);
        HistoryChecker.checkPlayers(checker.joined, findings);
        checker.checkQuestionNumbers();
        show.questions.forEach(question -> checker.checkQuestion(question, rulesByRound.apply(question.common.round)));
    }

    /** A room that opens a question twice gives the copy its next number. */
    private void checkQuestionNumbers() {
        for (PlayerRecord player : joined.players) {
            if (player.findRound(show.questions.size() + 1) != null) {
                findings.addViolation(
                        Violation.REPEATED_OPENING,
                        "player " + player.playerId + " got more than " + show.questions.size() + " questions");
            }
        }
    }

    private void checkQuestion(ShowQuestionRecord question, QuestionRules sentRules) {
        String prefix = "show " + show.showId + " question " + question.common.round + ": ";
        BiConsumer<Violation, String> violations = (kind, text) -> findings.addViolation(kind, prefix + text);
        Set<PlayerRecord> excludedSeats = admissions.listExcludedSeats(question, sentRules);
        if (question.createdCount > 1) {
            violations.accept(Violation.REPEATED_OPENING, question.createdCount + " attempts got status 201");
        }
        joined.players.forEach(player -> checkFrames(question, player, excludedSeats.contains(player), violations));
        if (question.pages.isEmpty()) {
            HistoryChecker.checkQuestion(joined, question.common, sentRules, findings);
            admissions.addVoidResult(question, excludedSeats);
            return;
        }

        ShowRuling ruling = question.pages
                .getFirst()
                .withRanking(question.pages.stream()
                        .flatMap(page -> page.ranking().stream())
                        .toList());
        question.common.ruling = ShowVerifier.toRoomRuling(ruling);
        ShowVerifier.findDefect(question.pages)
                .ifPresent(defect -> violations.accept(Violation.INCONSISTENT_SHOW_RULING, defect));
        boolean ranksNobody = Set.of("time_limit", "voided").contains(ruling.closeReason());
        ShowAnswers answers = new ShowAnswers(rooms, ruling);
        new ShowRankChecker(ruling, show.hidesRooms, violations).checkRanks(rooms, answers, ranksNobody);
        if (!question.stopped) {
            // A show that ranks nobody merges no answers, so its cutoff stays at the window.
            QuestionRules rules = ranksNobody ? sentRules.withoutCloseAfter() : sentRules;
            RoomHistory counted = show.joinRooms(rooms);
            counted.players = answers.listCountedSeats();
            Set<String> excludedIds = counted.players.stream()
                    .filter(excludedSeats::contains)
                    .map(seat -> seat.playerId)
                    .collect(Collectors.toSet());
            HistoryChecker.checkQuestion(counted, question.common, rules.withExcludedPlayers(excludedIds), findings);
        }
        if (ranksNobody || question.voided) {
            admissions.addVoidResult(question, excludedSeats);
        } else {
            admissions.addResult(question, sentRules, answers);
        }
    }

    private void checkFrames(
            ShowQuestionRecord question,
            PlayerRecord player,
            boolean excluded,
            BiConsumer<Violation, String> violations) {
        RoundRecord record = player.findRound(question.common.round);
        if (record == null) {
            return;
        }
        boolean seated = player.wasWelcomedBefore(question.common.sentAt) && !record.newSession;
        if (excluded
                ? record.hasReceipt() || (record.displayedAt != 0 && !record.promptIneligible)
                : seated && record.promptIneligible) {
            violations.accept(
                    Violation.WRONG_ADMISSION,
                    "player " + player.playerId + " has eligible=" + !record.promptIneligible + " and reply="
                            + record.reply + ", expected eligible=" + !excluded);
        }
        if (question.scheduled
                && record.promptReadAt != 0
                && record.promptReadAt < question.common.scheduledAt - SCHEDULE_TOLERANCE_MICROS) {
            violations.accept(Violation.EARLY_REVEAL, "player " + player.playerId + " got the prompt before open_at");
        }
        RoundRecord next = player.findRound(question.common.round + 1);
        if (record.lowestCutoffUs != null
                || precedesRelease(question, record.rulingReadAt)
                || (next != null && precedesRelease(question, next.promptReadAt))) {
            violations.accept(
                    Violation.EARLY_REVEAL,
                    "player " + player.playerId + " got a cutoff, or the ruling or the next prompt before the release");
        }
    }

    private static boolean precedesRelease(ShowQuestionRecord question, long readAt) {
        return question.needsRelease && readAt != 0 && (question.releaseSentAt == 0 || readAt < question.releaseSentAt);
    }
}
