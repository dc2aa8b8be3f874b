package io.fairbuzz.loadtest.check;

import io.fairbuzz.loadtest.history.RoundRecord;
import io.fairbuzz.protocol.host.Judgement;
import io.fairbuzz.protocol.host.LateAnswer;
import io.fairbuzz.protocol.host.Outcome;
import io.fairbuzz.protocol.host.RankingEntry;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Checks a question's final outcome: the successor of a disqualified winner, and the late answers that beat the winner. */
final class OutcomeChecker {
    private static final int MAX_LATE_WINNER_COUNT = 100;

    private final RuledQuestion question;
    private final Outcome outcome;
    private final Findings findings;
    private final Set<@Nullable String> disqualified;
    private final Comparator<Contender> order;
    private final @Nullable Contender winner;
    private final List<Contender> rivals;
    private final @Nullable Contender fastestAccepted;
    private final @Nullable Contender fastestPossiblyAccepted;

    OutcomeChecker(RuledQuestion question, Outcome outcome, Findings findings) {
        this.question = question;
        this.outcome = outcome;
        this.findings = findings;
        this.disqualified =
                outcome.judgements().stream().map(Judgement::playerId).collect(Collectors.toSet());
        this.order = Contender.createOrder(question.ruling());
        RankingEntry entry = outcome.winnerEntry();
        this.winner = entry == null ? null : new Contender(entry.playerId(), entry.reactionUs());
        this.rivals = question.listContenders().stream()
                .filter(rival -> !disqualified.contains(rival.playerId())
                        && !rival.playerId().equals(outcome.winner()))
                .toList();
        this.fastestAccepted = findFastestAtTimeLimit(false);
        this.fastestPossiblyAccepted = findFastestAtTimeLimit(true);
    }

    private @Nullable Contender findFastestAtTimeLimit(boolean includesUnknown) {
        return question.reportsWallTimeLimit()
                ? question.listAcceptedAnswers(includesUnknown).stream()
                        .filter(accepted -> !disqualified.contains(accepted.playerId()))
                        .min(order)
                        .orElse(null)
                : null;
    }

    void checkPlayer(PlayerRound round) {
        String playerId = round.player().playerId;
        if (playerId.equals(outcome.winner())) {
            checkWinner(round);
        } else if (!rivals.isEmpty()
                && rivals.getFirst().playerId().equals(playerId)
                && beatsWinner(rivals.getFirst())) {
            findings.addViolation(Violation.WRONG_JUDGEMENT, round.describeFailure("lost in " + outcome));
        }
        checkLateAnswer(round);
    }

    private void checkWinner(PlayerRound round) {
        RoundRecord record = round.record();
        if (!record.answered
                || record.hasRefusal()
                || !question.rules().isQualifying(record.choice)
                || disqualified.contains(outcome.winner())) {
            findings.addViolation(Violation.WRONG_JUDGEMENT, round.describeFailure("won in " + outcome));
        }
        if (outcome.winnerVerified() && !question.isProvenWin(record, rivals)) {
            findings.addViolation(Violation.WRONGLY_VERIFIED_WINNER, round.describeFailure("won in " + outcome));
        }
    }

    private void checkLateAnswer(PlayerRound round) {
        RoundRecord record = round.record();
        String playerId = round.player().playerId;
        LateAnswer reported = outcome.lateWinners().stream()
                .filter(late -> late.playerId().equals(playerId))
                .findFirst()
                .orElse(null);
        long reactionUs = reported == null ? record.reportedUs : reported.reactionUs();
        Contender contender = new Contender(playerId, reactionUs);
        boolean wouldHaveWon = record.answered
                && question.rules().isQualifying(record.choice)
                && round.isWithinLimits(reactionUs, question.rules().windowMicros())
                && beatsWinner(contender);
        boolean wrong = reported == null
                ? wouldHaveWon
                        && beatsRival(contender, fastestPossiblyAccepted)
                        && "late".equals(record.reply)
                        && (round.isHonest() || record.lateAnswerPlausible)
                        && outcome.lateWinners().size() < MAX_LATE_WINNER_COUNT
                : !wouldHaveWon
                        || !beatsRival(contender, fastestAccepted)
                        || (record.reply != null && !record.reply.equals("late"));
        if (wrong) {
            findings.addViolation(Violation.WRONG_LATE_WINNER, round.describeFailure("has " + outcome));
        }
    }

    private boolean beatsWinner(Contender contender) {
        return !outcome.voided() && !disqualified.contains(contender.playerId()) && beatsRival(contender, winner);
    }

    private boolean beatsRival(Contender contender, @Nullable Contender rival) {
        return rival == null || order.compare(contender, rival) < 0;
    }
}
