package io.fairbuzz.core.timing;

import io.fairbuzz.core.model.AnswerEvidence;
import io.fairbuzz.core.model.Durations;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.RefusalReason;
import io.fairbuzz.core.model.RoomSettings;
import org.jspecify.annotations.Nullable;

/** Judges a reported reaction time against the question's limits and the observed round trip. All limits are inclusive. */
public final class ReactionBounds {
    /** Covers the rounding of browser timers. */
    private static final long TOLERANCE_MICROS = 20_000;

    /** A client's clock may run fast by one part in this many. */
    private static final long DRIFT_DIVISOR = 1000;

    private ReactionBounds() {}

    /** Returns the first violated limit in order of precedence, or null. */
    public static @Nullable RefusalReason findViolation(
            long reactionMicros, AnswerEvidence evidence, QuestionSettings question, RoomSettings room) {
        long maxRoundTripMicros = evidence.maxRoundTripMicros();
        if (maxRoundTripMicros != Durations.UNKNOWN
                && reactionMicros > maxRoundTripMicros + TOLERANCE_MICROS + maxRoundTripMicros / DRIFT_DIVISOR) {
            return RefusalReason.EXCEEDS_ROUND_TRIP;
        }
        if (reactionMicros > question.answerWindowMicros()) {
            return RefusalReason.WINDOW_EXPIRED;
        }
        if (reactionMicros < question.minReactionMicros()) {
            return RefusalReason.FALSE_START;
        }
        if (evidence.minRoundTripMicros() - reactionMicros > room.maxLinkDelayMicros()) {
            return RefusalReason.EXCESSIVE_DELAY;
        }
        return null;
    }
}
