package io.fairbuzz.core.primary;

import io.fairbuzz.core.model.Durations;
import org.jspecify.annotations.Nullable;

/**
 * What a primary knows of when a question opened, on its own clock.
 *
 * @param proposedAt precedes every prompt; known only to the primary that proposed the question
 * @param openedLatest follows the commit of the question
 * @param measured whether {@code openedLatest} is close to that commit; false after a restart
 */
record QuestionAge(@Nullable Long proposedAt, long openedLatest, boolean measured) {
    static QuestionAge createProposed(long proposedAt, long appliedAt) {
        return new QuestionAge(proposedAt, appliedAt, true);
    }

    static QuestionAge createInherited(long appliedAt) {
        return new QuestionAge(null, appliedAt, true);
    }

    static QuestionAge createUnknown(long now) {
        return new QuestionAge(null, now, false);
    }

    boolean isInherited() {
        return proposedAt == null;
    }

    /** Returns an overestimate of the age at {@code time}, or {@link Durations#UNKNOWN}. */
    long getMaxMicros(long time) {
        return proposedAt == null ? Durations.UNKNOWN : Math.max(0, time - proposedAt);
    }

    /** Returns an underestimate of the age at {@code time}, or {@link Durations#UNKNOWN}. */
    long getMinMicros(long time) {
        return measured ? Math.max(0, time - openedLatest) : Durations.UNKNOWN;
    }
}
