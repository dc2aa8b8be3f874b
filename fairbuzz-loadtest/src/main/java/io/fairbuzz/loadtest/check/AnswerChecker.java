package io.fairbuzz.loadtest.check;

import io.fairbuzz.loadtest.history.RoundRecord;
import io.fairbuzz.loadtest.workload.Draws.Honesty;
import io.fairbuzz.loadtest.workload.QuestionRules;
import io.fairbuzz.protocol.host.RankingEntry;
import io.fairbuzz.protocol.host.Ruling;
import io.fairbuzz.protocol.player.ServerMessage.TopEntry;
import java.util.List;
import java.util.Objects;

/** Checks that a reply is justified by what the player sent, and agrees with the ruling. These checks apply during faults too. */
final class AnswerChecker {
    private static final int TOP_SIZE = 10;
    private static final long ROUND_TRIP_TOLERANCE_MICROS = 34_000;

    private final Ruling ruling;
    private final QuestionRules rules;
    private final Findings findings;
    private final long expectedFingerprint;

    AnswerChecker(RuledQuestion question, Findings findings) {
        this.ruling = question.ruling();
        this.rules = question.rules();
        this.findings = findings;
        List<TopEntry> top = ruling.ranking().stream()
                .limit(TOP_SIZE)
                .map(entry -> new TopEntry(entry.rank(), entry.playerId(), entry.reactionUs()))
                .toList();
        this.expectedFingerprint =
                RoundRecord.computeFingerprint(ruling.digest(), ruling.winner(), ruling.rankedCount(), top);
    }

    void checkPlayer(PlayerRound round) {
        RoundRecord record = round.record();
        if (record.replyInconsistent) {
            addViolation(round, Violation.INCONSISTENT_REPLY, "replies differ");
        }
        if (record.hasRefusal() && (round.entry() != null || "unranked".equals(record.status))) {
            addViolation(round, Violation.ADDED_AFTER_REFUSAL, "accepted as " + round.entry());
        } else if (record.hasRefusal() && !isReasonPossible(round)) {
            addViolation(round, Violation.FALSE_REFUSAL_REASON, "the reason does not apply");
        } else if (record.hasRefusal() && !isRefusalInRuling(record)) {
            addViolation(round, Violation.INCONSISTENT_REPLY, "the ruling has reason=" + record.statusReason);
        }
        if (round.isAccepted()) {
            checkAcceptedAnswer(round);
        }
        checkRulingFrame(round);
    }

    private void checkAcceptedAnswer(PlayerRound round) {
        RoundRecord record = round.record();
        RankingEntry entry = round.entry();
        long acceptedMicros = entry == null || record.hasReceipt() ? record.acceptedUs : entry.reactionUs();
        // A fault can lose a pass or a first answer, after which the next answer binds.
        boolean wasSent = record.answered
                && (record.exactRoundTripUs != 0
                        ? acceptedMicros == record.reportedUs && !record.passedFirst
                        : acceptedMicros == record.reportedUs || record.conflictingUs.contains(acceptedMicros));
        boolean rankedAsAccepted =
                entry != null && entry.reactionUs() == acceptedMicros && Objects.equals(entry.choice(), record.choice);
        boolean unranked = entry == null && (record.status == null || record.status.equals("unranked"));
        boolean rankable = acceptedMicros <= ruling.cutoffUs()
                && !(round.question().reportsWallTimeLimit() && ruling.ranking().isEmpty());
        if (record.hasReceipt() && !(rankable ? rankedAsAccepted : unranked)) {
            addViolation(round, Violation.RECEIPT_NOT_HONORED, "ranked as " + entry);
        } else if (!wasSent || (entry != null && !rankedAsAccepted)) {
            addViolation(
                    round,
                    Violation.INVALID_ANSWER_ACCEPTED,
                    "accepted_us=" + acceptedMicros + " in " + entry + " is not the binding answer");
        } else if (!round.isWithinLimits(acceptedMicros, rules.windowMicros())) {
            addViolation(round, Violation.INVALID_ANSWER_ACCEPTED, "outside the limits of the question");
        }
        if (record.hasReceipt() && isImpossible(round) && !mayBeUnverified(round)) {
            addViolation(round, Violation.IMPOSSIBLE_TIME_ACCEPTED, "exceeds the round trip");
        }
    }

    private void checkRulingFrame(PlayerRound round) {
        RoundRecord record = round.record();
        RankingEntry entry = round.entry();
        if (record.lowestCutoffUs != null
                && record.lowestCutoffUs < round.question().getAwaitedMicros()) {
            addViolation(round, Violation.WRONG_CUTOFF, "was told cutoff_us=" + record.lowestCutoffUs);
        }
        if (record.status == null) {
            return;
        }
        boolean ownEntryMatches = record.status.equals("ranked")
                ? entry != null && entry.rank() == record.rank && entry.reactionUs() == record.rankedUs
                : entry == null;
        if (record.rulingInconsistent || record.rulingFingerprint != expectedFingerprint || !ownEntryMatches) {
            addViolation(
                    round, Violation.CHANGED_RULING, "the ruling frame differs from the stored ruling with " + entry);
        }
    }

    /** {@link FairnessChecker} decides whether a delay was the player's own. */
    private boolean isReasonPossible(PlayerRound round) {
        RoundRecord record = round.record();
        long shortestMicros = record.conflictingUs.stream().reduce(record.reportedUs, Math::min);
        return record.answered
                && switch (String.valueOf(record.reply)) {
                    case "not_eligible" ->
                        round.isExcluded()
                                || !round.isCertainlySeated()
                                || round.player().hasLeftBefore(record.replyReadAt);
                    case "already_passed" -> record.alsoPassed;
                    case "late" -> true;
                    case "exceeds_round_trip" -> round.getHonesty() == Honesty.OVER_REPORT;
                    case "window_expired" ->
                        record.conflictingUs.stream().reduce(record.reportedUs, Math::max) > rules.windowMicros();
                    case "false_start" -> shortestMicros < rules.minReactionMicros();
                    case "excessive_delay" ->
                        round.computeReplyIntervalMicros() - shortestMicros
                                > (shortestMicros < record.trueReactionUs && !round.isHonest()
                                        ? LinkEligibility.MAX_LINK_DELAY_MICROS
                                        : round.question().room().maxLinkDelayUs);
                    default -> false;
                };
    }

    /** An answer that arrives after the ruling is not part of it, and two reasons take precedence over "late". */
    private static boolean isRefusalInRuling(RoundRecord record) {
        return record.status == null
                || switch (String.valueOf(record.reply)) {
                    case "late" -> record.status.equals("no_answer");
                    case "not_eligible", "already_passed" ->
                        record.statusReason == null || record.statusReason.equals(record.reply);
                    default -> record.status.equals("refused") && Objects.equals(record.statusReason, record.reply);
                };
    }

    /** The promise allows 0.1% for drift. An exact round trip has no slack for the drift of the server's own clock. */
    private static boolean isImpossible(PlayerRound round) {
        long exactMicros = round.record().exactRoundTripUs;
        long boundMicros = exactMicros != 0 ? exactMicros + exactMicros / 1000 : round.computeReplyIntervalMicros();
        return round.record().acceptedUs > boundMicros + ROUND_TRIP_TOLERANCE_MICROS + boundMicros / 1000;
    }

    /** The flags of an answer past a fallen cutoff are not in the ruling. */
    private static boolean mayBeUnverified(PlayerRound round) {
        return round.record().exactRoundTripUs == 0
                && (round.hasFlag("unverified_round_trip")
                        || (round.entry() == null && round.player().connectionCount > 1));
    }

    private void addViolation(PlayerRound round, Violation kind, String text) {
        findings.addViolation(kind, round.describeFailure(text));
    }
}
