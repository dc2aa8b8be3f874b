package io.fairbuzz.loadtest.check;

import io.fairbuzz.loadtest.check.Findings.Counter;
import io.fairbuzz.loadtest.history.RoundRecord;
import io.fairbuzz.loadtest.workload.Draws.Honesty;
import io.fairbuzz.protocol.host.RankingEntry;
import java.util.List;

/**
 * Checks that no eligible answer is lost and that no understated time wins unnoticed. The only exemption is a ruling that reports the wall-time limit, which has no winner.
 */
final class FairnessChecker {
    private static final String DELAY_FLAG = "unexplained_delay";
    private static final long FLAG_TOLERANCE_MICROS = 50_000;
    private static final long MAX_UNFLAGGED_DELAY_MICROS = 1_000_000;
    private static final long MAX_USUAL_ROUND_TRIP_MICROS = 1_000_000;

    // How much slower than the runner-up a winner can truly be.

    private static final long MAX_UNFLAGGED_DEFICIT_MICROS = 100_000;

    /** No link explains more than 1 s, and more than 1 s of unexplained time is flagged at every rank. */
    private static final long MAX_UNFLAGGED_UNDERSTATEMENT_MICROS = 2_000_000;

    private final RuledQuestion question;
    private final Findings findings;

    /** The winner and the runner-up, as far as they exist. */
    private final List<RankingEntry> leaders;

    private boolean hasWrongWinner;

    FairnessChecker(RuledQuestion question, Findings findings) {
        this.question = question;
        this.findings = findings;
        this.leaders = question.ruling().ranking().stream()
                .filter(entry -> question.rules().isQualifying(entry.choice()))
                .limit(2)
                .toList();
    }

    void checkPlayer(PlayerRound round) {
        RoundRecord record = round.record();
        countIf(round, record.inputAt != 0, record.answered ? Counter.ANSWERS : Counter.PASSES);
        countIf(round, round.hasFlag("unverified_round_trip"), Counter.UNVERIFIED_ROUND_TRIP);
        if (record.hasRefusal()) {
            findings.refusalCounts.merge(record.reply, 1L, Long::sum);
        }
        if (!round.isHonest()) {
            checkDishonestAnswer(round);
        } else if (record.answered) {
            checkHonestAnswer(round);
        } else if (record.promptReadAt == 0 && wasOwedPrompt(round)) {
            recordLoss(round, "never got the prompt");
        }
        if (!leaders.isEmpty() && leaders.getFirst().equals(round.entry())) {
            checkWinner(round);
        }
    }

    /** A new session, which counts from the opening, is owed the prompt only if it joins before the cutoff. */
    private boolean wasOwedPrompt(PlayerRound round) {
        return round.isCertainlySeated()
                && !round.isExcluded()
                && !round.player().hasLeftBefore(question.closedAt())
                && round.record().elapsedUs <= question.ruling().cutoffUs()
                && LinkEligibility.isEligible(round, question.closedAt(), round.record().promptDelayUs);
    }

    private void checkHonestAnswer(PlayerRound round) {
        RoundRecord record = round.record();
        if (!round.isWithinLimits(record.reportedUs, question.getAwaitedMicros())
                || ("not_eligible".equals(record.reply) && !round.isCertainlySeated())) {
            return;
        }
        countIf(round, true, Counter.HONEST_ANSWERS);
        countIf(round, record.hasRefusal(), Counter.HONEST_REFUSED);
        countIf(round, round.hasFlag(DELAY_FLAG), Counter.HONEST_FLAGGED);
        // The server cannot tell the generator's lag from link delay, which makes such a refusal inconclusive.
        boolean refusedForDelay = "late".equals(record.reply) || "excessive_delay".equals(record.reply);
        long lagMicros = refusedForDelay ? computeMaxGeneratorLagMicros(record) : 0;
        if (!isEligible(round, lagMicros)) {
            countIf(round, isEligible(round, 0), Counter.REFUSED_AFTER_GENERATOR_LAG);
            return;
        }
        countIf(round, true, Counter.ELIGIBLE_ANSWERS);
        if (record.hasRefusal()) {
            recordLoss(round, "refused");
        }
        if (!hasWrongWinner
                && !question.reportsWallTimeLimit()
                && question.rules().isQualifying(record.choice)
                && (leaders.isEmpty() || record.reportedUs < leaders.getFirst().reactionUs())) {
            hasWrongWinner = true;
            findings.wrongWinnerCount++;
            findings.addExample(
                    "wrong_winner",
                    round.describeFailure("lost to " + question.ruling().winner()));
        }
    }

    private boolean isEligible(PlayerRound round, long lagMicros) {
        RoundRecord record = round.record();
        // The reply ends the interval because the first copy of the answer may have been lost with its connection.
        long endAt = record.replyReadAt != 0 ? record.replyReadAt : Long.MAX_VALUE;
        return (record.reply != null || (round.player().leftAt == 0 && !record.replyAbandoned))
                && LinkEligibility.isEligible(round, endAt, record.promptDelayUs + record.uplinkDelayUs + lagMicros);
    }

    private void recordLoss(PlayerRound round, String text) {
        if (question.reportsWallTimeLimit()) {
            countIf(round, true, Counter.MISSED_AT_WALL_TIME_LIMIT);
        } else {
            countIf(round, true, Counter.ELIGIBLE_REFUSED);
            countIf(
                    round,
                    round.computeDialLagMicros() > LinkEligibility.MAX_LINK_DELAY_MICROS
                            && (round.record().promptReadAt == 0 || "late".equals(round.record().reply)),
                    Counter.REFUSED_AFTER_DIAL_LAG);
            findings.addExample("eligible_refused", round.describeFailure(text));
        }
    }

    private void checkDishonestAnswer(PlayerRound round) {
        countIf(round, isUnderstated(round) && round.isAccepted(), Counter.UNDER_REPORT_ACCEPTED);
        countIf(round, isUnderstated(round) && round.hasFlag(DELAY_FLAG), Counter.UNDER_REPORT_FLAGGED);
        countIf(round, round.getHonesty() == Honesty.OVER_REPORT && round.isAccepted(), Counter.OVER_REPORT_ACCEPTED);
        RankingEntry entry = round.entry();
        if (entry != null
                && entry.flags().isEmpty()
                && round.record().trueReactionUs - entry.reactionUs() > MAX_UNFLAGGED_UNDERSTATEMENT_MICROS) {
            findings.addViolation(Violation.UNFLAGGED_UNDERSTATEMENT, round.describeFailure("ranked as " + entry));
        }
    }

    /** A client that also delays its control frames equals a slower link: it can win unflagged, but not verified. */
    private void checkWinner(PlayerRound round) {
        boolean flagged = !leaders.getFirst().flags().isEmpty();
        List<Contender> rivals = question.listContenders().stream().skip(1).toList();
        long deficitMicros = round.record().trueReactionUs - question.findRivalReactionMicros(rivals);
        countIf(round, round.isHonest(), Counter.HONEST_WINNERS);
        countIf(round, round.isHonest() && flagged, Counter.HONEST_WINNERS_FLAGGED);
        if (round.isHonest() && leaders.getFirst().flags().equals(List.of(DELAY_FLAG))) {
            attributeFlag(round, -deficitMicros);
        }
        countIf(round, round.isHonest() && question.isWinnerVerified(), Counter.HONEST_WINNERS_VERIFIED);
        countIf(round, isUnderstated(round) && deficitMicros > 0, Counter.UNDER_REPORT_WINNERS);
        countIf(round, isUnderstated(round) && deficitMicros > 0 && flagged, Counter.UNDER_REPORT_WINNERS_FLAGGED);
        String text = "won with a true reaction " + deficitMicros + " us after the runner-up's or the cutoff";
        if (question.isWinnerVerified() && !question.isProvenWin(round.record(), rivals)) {
            findings.addViolation(Violation.WRONGLY_VERIFIED_WINNER, round.describeFailure(text));
        }
        long explainedMicros = round.getHonesty() == Honesty.INFLATE_RTT ? MAX_USUAL_ROUND_TRIP_MICROS : 0;
        if (!flagged && isUnderstated(round) && deficitMicros - explainedMicros > MAX_UNFLAGGED_DEFICIT_MICROS) {
            findings.addViolation(Violation.UNFLAGGED_UNDERSTATEMENT, round.describeFailure(text));
        }
    }

    /** Applies the documented flag rule to the server's evidence, less the generator's own lag. */
    private void attributeFlag(PlayerRound round, long marginMicros) {
        Long unexplainedMicros = question.record().winnerUnexplainedUs;
        if (unexplainedMicros == null) {
            return;
        }
        long excessMicros =
                unexplainedMicros - Math.min(marginMicros + FLAG_TOLERANCE_MICROS, MAX_UNFLAGGED_DELAY_MICROS);
        countIf(round, round.record().writeLagUs >= excessMicros, Counter.WINNER_FLAGS_FROM_GENERATOR_MIN);
        countIf(
                round,
                computeMaxGeneratorLagMicros(round.record()) >= excessMicros,
                Counter.WINNER_FLAGS_FROM_GENERATOR_MAX);
    }

    private static long computeMaxGeneratorLagMicros(RoundRecord record) {
        return record.promptReadLagUs + record.writeLagUs;
    }

    private static boolean isUnderstated(PlayerRound round) {
        return round.getHonesty() == Honesty.UNDER_REPORT || round.getHonesty() == Honesty.INFLATE_RTT;
    }

    private void countIf(PlayerRound round, boolean condition, Counter counter) {
        if (condition) {
            findings.addCount(round.player().link, counter, 1);
        }
    }
}
