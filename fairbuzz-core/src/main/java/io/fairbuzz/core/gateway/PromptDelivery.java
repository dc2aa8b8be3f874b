package io.fairbuzz.core.gateway;

import static java.util.Objects.requireNonNull;

import io.fairbuzz.core.link.AnswerTiming;
import io.fairbuzz.core.model.Durations;
import io.fairbuzz.core.timing.DelayEstimator;
import io.fairbuzz.core.timing.ServiceClock;

/** When one connection got one prompt, and how long the room waits for it. */
final class PromptDelivery {
    final SharedPrompt prompt;

    /** Whether the connection joined after the question had opened, so that the player may have seen the prompt earlier. */
    final boolean resumed;

    /** The prompt left no earlier than this. It bounds a reaction time only if not {@link #resumed}. */
    final long sentEarliest;

    /** The prompt left no later than this. */
    final long sentLatest;

    /** The start of the deadline and of the lower bound: {@link #sentLatest}, backdated on a rejoin and advanced by lost time. */
    long chargedFrom;

    /** Never falls during a question. */
    long allowanceMicros;

    boolean awaited;
    boolean displayed;
    boolean overdueProbeSent;
    boolean expiryReported;

    PromptDelivery(SharedPrompt prompt, boolean resumed, long sentEarliest, long sentLatest) {
        this.prompt = prompt;
        this.resumed = resumed;
        this.sentEarliest = sentEarliest;
        this.sentLatest = sentLatest;
        this.chargedFrom = sentLatest;
    }

    /** Measures an answer to this prompt. Every uncertainty is resolved in the player's favor. */
    AnswerTiming measureAnswer(Submission submission, DelayEstimator estimator, ServiceClock serviceClock) {
        boolean firstPrompt = !resumed && prompt.stamp().equals(submission.stamp);
        long minRoundTripMicros = Math.max(0, submission.arrivedEarliest - chargedFrom);
        long delayMicros =
                minRoundTripMicros - requireNonNull(submission.answer).reactionMicros();
        return new AnswerTiming(
                firstPrompt ? Math.max(0, submission.arrivedLatest - sentEarliest) : Durations.UNKNOWN,
                minRoundTripMicros,
                estimator.predictDelayMicros(submission.arrivedLatest),
                allowanceMicros,
                Math.max(serviceClock.getPausedMicrosSince(sentEarliest), chargedFrom - sentLatest),
                Math.max(0, delayMicros - estimator.getExplainedDelayMicros()),
                resumed);
    }
}
