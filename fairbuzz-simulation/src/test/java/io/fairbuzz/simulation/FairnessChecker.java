package io.fairbuzz.simulation;

import io.fairbuzz.core.model.AnswerEvidence;
import io.fairbuzz.core.model.Durations;
import io.fairbuzz.core.model.RankingEntry;
import io.fairbuzz.core.timing.DelayEstimator;
import java.util.List;

/** P5 to P7: the ruling holds the answer that each present, honest player intended, whatever the service went through. */
final class FairnessChecker {
    private FairnessChecker() {}

    /** Also fails if the player never got the prompt, because the intent does not depend on it. */
    static void checkAnswerCounted(AnswerHistory answer) {
        QuestionHistory question = answer.question;
        long reactionMicros = answer.intent.reactionMicros();
        if (!answer.intent.behavior().isHonestAnswer()
                || answer.isExcluded()
                || reactionMicros < question.settings.minReactionMicros()
                || reactionMicros > question.page.summary().cutoffMicros()
                || answer.player.hadOutage(question.requestedAt, question.ruledAt)) {
            return;
        }
        List<Fault> faults = question.listFaults();
        Check check = selectCheck(faults);
        question.simulator.incrementCounter("checked." + check);
        RankingEntry entry = answer.findRankingEntry();
        boolean counted = entry != null && entry.reactionMicros() == reactionMicros;
        Limit limit = Limit.findApplicableLimit(answer, faults);
        if (limit != null) {
            question.simulator.incrementCounter("limit." + limit + (counted ? ".counted" : ".missed"));
        }
        check.require(counted || limit != null, () -> answer + " is ranked as " + entry + " after " + faults);
    }

    /** No prediction may exceed that of an estimator which saw the link's true extremes and no pause. */
    static void checkEstimate(AnswerHistory answer, AnswerEvidence evidence) {
        long maxRoundTripMicros = 2 * answer.player.link.maxTransitMicros * 1001 / 1000;
        DelayEstimator reference = new DelayEstimator();
        reference.addSample(0, 0, 0);
        reference.addSample(0, maxRoundTripMicros, maxRoundTripMicros);
        Check.P7_PAUSE_RAISES_NO_ESTIMATE.require(
                evidence.predictedDelayMillis() <= Durations.toMillis(reference.predictDelayMicros(0)),
                () -> answer + " maxRoundTripMicros=" + maxRoundTripMicros + " has " + evidence);
    }

    private static Check selectCheck(List<Fault> faults) {
        if (faults.isEmpty()) {
            return Check.P6_SLOW_LINK_COSTS_NO_ANSWER;
        }
        return faults.stream().allMatch(fault -> fault.kind().isPause())
                ? Check.P7_PAUSE_COSTS_NO_ANSWER
                : Check.P5_FAILURE_COSTS_NO_ANSWER;
    }
}
