package io.fairbuzz.simulation;

import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.model.Answer;
import io.fairbuzz.core.model.PlayerStatus;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.RankingEntry;
import io.fairbuzz.core.model.RefusalReason;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/** P3 and P4: each verdict is justified by what the player did, and agrees with the ruling. No fault is an excuse. */
final class VerdictChecker {

    private static final long UPPER_TOLERANCE_MICROS = 20_000;

    /** An arrival is known to within two ticks of the event loop. */
    private static final long LOWER_TOLERANCE_MICROS = 20_000;

    private static final long MAX_HANDOFF_CREDIT_MICROS = 1_000_000;

    private VerdictChecker() {}

    static void checkVerdict(AnswerHistory answer, AnswerHistory.Verdict verdict) {
        if (verdict.refusal() != null) {
            Check.P3_REFUSAL_HAS_TRUE_REASON.require(
                    isReasonPossible(answer, verdict.refusal()), () -> answer + " got " + verdict.refusal());
            return;
        }
        QuestionSettings settings = answer.question.settings;
        long reactionMicros = verdict.reactionMicros();
        Check.P4_ANSWER_COUNTS_ONCE.require(
                answer.sentAnswers.stream().anyMatch(sent -> sent.reactionMicros() == reactionMicros),
                answer::toString);
        Check.P3_INVALID_ANSWER_IS_REFUSED.require(
                !answer.isExcluded()
                        && reactionMicros >= settings.minReactionMicros()
                        && reactionMicros <= settings.answerWindowMicros(),
                answer::toString);
        if (isUndisturbed(answer)) {
            long roundTripMicros = answer.arrivedAt - answer.promptWrittenAt;
            long maxDelayMicros = answer.player.room.settings.maxLinkDelayMicros() + LOWER_TOLERANCE_MICROS;
            long excessMicros = roundTripMicros - reactionMicros - maxDelayMicros;
            Check.P3_INVALID_ANSWER_IS_REFUSED.require(
                    isWithinRoundTrip(reactionMicros, roundTripMicros)
                            && (excessMicros <= 0
                                    || (excessMicros <= MAX_HANDOFF_CREDIT_MICROS && resembledNodeOutage(answer)))
                            && !answer.passedFirst,
                    () -> answer + " roundTripMicros=" + roundTripMicros + " passedFirst=" + answer.passedFirst);
            Check.P4_ANSWER_COUNTS_ONCE.requireEqual(
                    answer, answer.sentAnswers.iterator().next().reactionMicros(), reactionMicros);
        }
    }

    static void checkAgainstRuling(AnswerHistory answer) {
        HostReply.RulingPage page = answer.question.page;
        if (page == null) {
            return;
        }
        RankingEntry entry = answer.findRankingEntry();
        if (entry != null) {
            checkRankingEntry(answer, entry);
        }
        PlayerStatus expectedStatus = deriveStatus(answer, page.summary().cutoffMicros());
        if (answer.verdict != null) {
            Check.P3_VERDICT_MATCHES_RULING.requireEqual(
                    answer,
                    expectedStatus == PlayerStatus.RANKED ? answer.verdict.reactionMicros() : null,
                    entry == null ? null : entry.reactionMicros());
        }
        if (answer.outcome != null) {
            Check.P3_VERDICT_MATCHES_RULING.requireEqual(answer, expectedStatus.name(), answer.outcome.status());
            Check.P3_VERDICT_MATCHES_RULING.requireEqual(
                    answer, entry == null ? 0 : entry.rank(), answer.outcome.rank());
        }
        if (answer.rulingFrame != null) {
            Check.P1_RULING_NEVER_CHANGES.requireEqual(
                    answer,
                    RulingFrames.createFrame(page.summary(), page.entries(), answer.outcome),
                    answer.rulingFrame);
        }
    }

    private static void checkRankingEntry(AnswerHistory answer, RankingEntry entry) {
        QuestionHistory question = answer.question;
        Supplier<String> detail = () -> answer + " is ranked as " + entry;
        Check.P4_ANSWER_COUNTS_ONCE.require(
                answer.sentAnswers.contains(new Answer(entry.reactionMicros(), entry.choice())), detail);
        Check.P3_INVALID_ANSWER_IS_REFUSED.require(
                entry.flags().contains("unverified_round_trip")
                        ? !question.listFaults().isEmpty()
                        : isWithinRoundTrip(
                                entry.reactionMicros(),
                                Math.min(answer.judgedAt, question.ruledAt) - question.requestedAt),
                detail);
    }

    /** The bound allows 0.1% for drift, and the server's clock may itself be fast. */
    private static boolean isWithinRoundTrip(long reactionMicros, long roundTripMicros) {
        return reactionMicros <= roundTripMicros + UPPER_TOLERANCE_MICROS + roundTripMicros / 500;
    }

    /** Returns whether the service can measure the exact round trip: one connection, no outage and no fault. */
    private static boolean isUndisturbed(AnswerHistory answer) {
        long since = answer.question.requestedAt;
        return answer.question.listFaults().isEmpty()
                && !answer.player.hadOutage(since, answer.judgedAt)
                && answer.player.sockets.stream()
                                .filter(socket -> socket.closedAt >= since - Fault.RECOVERY_MICROS)
                                .count()
                        == 1;
    }

    /** A handoff while all other players of the node are stalled looks like the node's own outage, which is credited. */
    private static boolean resembledNodeOutage(AnswerHistory answer) {
        List<PlayerHistory> others = answer.promptSocket.node.process.sockets.stream()
                .map(socket -> socket.client.player)
                .filter(player -> player != answer.player)
                .toList();
        boolean resembled = answer.player.link.kind == PlayerLink.Kind.MOBILE
                && !others.isEmpty()
                && others.stream().allMatch(player -> player.hadOutage(answer.question.requestedAt, answer.judgedAt));
        if (resembled) {
            answer.question.simulator.incrementCounter("limit.HANDOFF_RESEMBLED_OUTAGE");
        }
        return resembled;
    }

    private static PlayerStatus deriveStatus(AnswerHistory answer, long cutoffMicros) {
        AnswerHistory.Verdict verdict = answer.verdict;
        if (verdict == null || verdict.refusal() == RefusalReason.LATE) {
            return PlayerStatus.NO_ANSWER;
        }
        if (verdict.refusal() != null) {
            boolean mayBeUnbound = answer.judgedAfterRuling
                    && (verdict.refusal() == RefusalReason.NOT_ELIGIBLE
                            || verdict.refusal() == RefusalReason.ALREADY_PASSED);
            return mayBeUnbound && answer.outcome != null && answer.outcome.reason() == null
                    ? PlayerStatus.NO_ANSWER
                    : PlayerStatus.REFUSED;
        }
        return verdict.reactionMicros() <= cutoffMicros ? PlayerStatus.RANKED : PlayerStatus.UNRANKED;
    }

    /** {@link FairnessChecker} decides whether a delay was the player's own. */
    private static boolean isReasonPossible(AnswerHistory answer, RefusalReason reason) {
        QuestionHistory question = answer.question;
        LongStream reactions = answer.sentAnswers.stream().mapToLong(Answer::reactionMicros);
        return switch (reason) {
            case INVALID_STAMP -> answer.forgedStampSent;
            case CONFLICTING_RETRY -> answer.sentAnswers.size() > 1;
            case NOT_ELIGIBLE ->
                answer.isExcluded() || !answer.player.wasSeated(question.requestedAt, question.ruledAt);
            case ALREADY_PASSED -> answer.passSent;
            case LATE -> answer.judgedAfterRuling;
            case EXCEEDS_ROUND_TRIP -> answer.intent.behavior() == Intent.Behavior.OVERSTATE;
            case WINDOW_EXPIRED -> reactions.anyMatch(micros -> micros > question.settings.answerWindowMicros());
            case FALSE_START -> reactions.anyMatch(micros -> micros < question.settings.minReactionMicros());
            case EXCESSIVE_DELAY ->
                reactions.anyMatch(micros ->
                        answer.judgedAt - question.requestedAt - micros > question.room.settings.maxLinkDelayMicros());
        };
    }
}
