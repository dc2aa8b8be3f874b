package io.fairbuzz.core.timing;

import io.fairbuzz.core.model.AnswerEvidence;
import io.fairbuzz.core.model.Durations;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.RefusalReason;
import org.jspecify.annotations.Nullable;

/**
 * Judges a reported reaction time against the question's limits and the observed round trip. All limits are inclusive.
 * Replicas also call this while they apply a late answer, so a change of a limit needs a new protocol version.
 */
public final class ReactionBounds {
    /** No eligible answer is held by its client for this much longer than its reaction time. */
    private static final long MAX_HOLD_EXCESS_MICROS = 1_000_000;

    /** Firefox's {@code resistFingerprinting} moves each of two timestamps by up to 16.667 ms. An overstated time gains no rank. */
    private static final long MAX_ROUNDING_MICROS = 34_000;

    private static final long VERSION_5_MAX_ROUNDING_MICROS = 20_000;

    private ReactionBounds() {}

    /** Returns the first violated limit in order of precedence, or null.  */
    public static @Nullable RefusalReason findViolation(
            long reactionMicros, AnswerEvidence evidence, QuestionSettings question, long maxLinkDelayMicros) {

        if (exceedsRoundTrip(reactionMicros, evidence.maxRoundTripMicros())) {
            return RefusalReason.EXCEEDS_ROUND_TRIP;
        }
        if (reactionMicros > question.answerWindowMicros()) {
            return RefusalReason.WINDOW_EXPIRED;
        }
        if (reactionMicros < question.minReactionMicros()) {
            return RefusalReason.FALSE_START;
        }
        if (evidence.reconnected()) {
            // Failed attempts are invisible, and the answer may first have been sent on another connection. Its delay
            // is flagged.
            return null;
        }
        boolean exceedsMaxLinkDelay =
                !evidence.disturbed() && evidence.minRoundTripMicros() - reactionMicros > maxLinkDelayMicros;
        boolean disproved =
                evidence.probes() != null && evidence.probes().holdMicros() - reactionMicros > MAX_HOLD_EXCESS_MICROS;
        return exceedsMaxLinkDelay || disproved ? RefusalReason.EXCESSIVE_DELAY : null;
    }

    /** Returns false if {@code maxRoundTripMicros} is {@link Durations#UNKNOWN}. */
    static boolean exceedsRoundTrip(long reactionMicros, long maxRoundTripMicros) {
        return exceedsRoundTrip(reactionMicros, maxRoundTripMicros, MAX_ROUNDING_MICROS);
    }

    /** Applies the lower tolerance of protocol versions up to 5, whose records must keep their effect. */
    public static boolean exceedsRoundTripOfVersion5(long reactionMicros, AnswerEvidence evidence) {
        return exceedsRoundTrip(reactionMicros, evidence.maxRoundTripMicros(), VERSION_5_MAX_ROUNDING_MICROS);
    }

    private static boolean exceedsRoundTrip(long reactionMicros, long maxRoundTripMicros, long roundingMicros) {
        return maxRoundTripMicros != Durations.UNKNOWN
                && reactionMicros > maxRoundTripMicros + roundingMicros + maxRoundTripMicros / 1000;
    }
}
