package io.fairbuzz.core.timing;

import io.fairbuzz.core.model.Durations;
import org.jspecify.annotations.Nullable;

/**
 * What a replica knows of when a question opened, on its own clock.
 *
 * @param openedEarliest precedes every prompt; null if unknown, as after a restart
 * @param openedLatest follows the commit of the question
 * @param measured whether {@code openedLatest} is close to that commit; false after a restart
 * @param inherited whether an earlier primary opened the question
 * @param servedMicros for how long earlier primaries have run with the question open
 */
public record QuestionAge(
        @Nullable Long openedEarliest, long openedLatest, boolean measured, boolean inherited, long servedMicros) {
    public static QuestionAge createProposed(long proposedAt, long appliedAt) {
        return new QuestionAge(proposedAt, appliedAt, true, false, 0);
    }

    public static QuestionAge createInherited(@Nullable Long openedEarliest, long appliedAt) {
        return new QuestionAge(openedEarliest, appliedAt, true, true, 0);
    }

    public static QuestionAge createUnknown(long now) {
        return new QuestionAge(null, now, false, true, 0);
    }

    public QuestionAge withServedMicros(long micros) {
        return new QuestionAge(openedEarliest, openedLatest, measured, inherited, micros);
    }

    /** Returns this age with the bounds that another replica has reported. */
    public QuestionAge withBounds(long earliest, long latest) {
        return new QuestionAge(earliest, Math.min(openedLatest, latest), true, inherited, servedMicros);
    }

    /** Returns an overestimate of the age at {@code time}, or {@link Durations#UNKNOWN}. */
    public long getMaxMicros(long time) {
        return openedEarliest == null ? Durations.UNKNOWN : Math.max(0, time - openedEarliest);
    }

    /** Returns an underestimate of the age at {@code time}, or {@link Durations#UNKNOWN}. */
    public long getMinMicros(long time) {
        return measured ? Math.max(0, time - openedLatest) : Durations.UNKNOWN;
    }
}
