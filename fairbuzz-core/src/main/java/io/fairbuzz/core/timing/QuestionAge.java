package io.fairbuzz.core.timing;

import io.fairbuzz.core.model.Durations;
import org.jspecify.annotations.Nullable;

/**
 * What a replica knows of when a question opened, on its own clock.
 *
 * @param openedEarliest precedes every prompt; null if unknown, as after a restart
 * @param openedLatest follows the commit of the question
 * @param measured whether {@code openedLatest} is from the arrival of that commit, which can be late; false after a restart
 * @param inherited whether an earlier primary opened the question
 * @param servedMicros for how long earlier primaries have run with the question open
 * @param promptDelays follows the log. Unless it is empty, {@code openedEarliest} precedes the proposal
 */
public record QuestionAge(
        @Nullable Long openedEarliest,
        long openedLatest,
        boolean measured,
        boolean inherited,
        long servedMicros,
        FirstPromptDelays promptDelays) {
    /** Bounds that are further apart can change a flag. */
    private static final long MAX_PRECISE_INTERVAL_MICROS = 50_000;

    public static QuestionAge createProposed(long proposedAt, long appliedAt) {
        return new QuestionAge(proposedAt, appliedAt, true, false, 0, new FirstPromptDelays());
    }

    public static QuestionAge createInherited(@Nullable Long openedEarliest, long appliedAt, boolean measured) {
        return new QuestionAge(openedEarliest, appliedAt, measured, true, 0, new FirstPromptDelays());
    }

    public static QuestionAge createUnknown(long now) {
        return new QuestionAge(null, now, false, true, 0, new FirstPromptDelays());
    }

    public QuestionAge withServedMicros(long micros) {
        return new QuestionAge(openedEarliest, openedLatest, measured, inherited, micros, promptDelays);
    }

    /** Returns this age with the tighter of {@code earliest} and {@link #openedEarliest}. */
    public QuestionAge withOpenedEarliest(long earliest) {
        long bound = openedEarliest == null ? earliest : Math.max(openedEarliest, earliest);
        return new QuestionAge(bound, openedLatest, measured, inherited, servedMicros, promptDelays);
    }

    /** Returns this age with the tighter of the measured {@code latest} and {@link #openedLatest}. */
    public QuestionAge withOpenedLatest(long latest) {
        return new QuestionAge(
                openedEarliest, Math.min(openedLatest, latest), true, inherited, servedMicros, promptDelays);
    }

    /** Returns this age with the tighter bounds of it and {@code other}. */
    public QuestionAge withBoundsOf(QuestionAge other) {
        QuestionAge age = other.openedEarliest == null ? this : withOpenedEarliest(other.openedEarliest);
        return other.measured ? age.withOpenedLatest(other.openedLatest) : age;
    }

    /** Returns a time after the opening that precedes every timer of {@code playerId}, or {@link RemoteReading#NONE}. */
    public long findFirstPromptTime(String playerId) {
        Long delayMicros = promptDelays.findPlayerDelayMicros(playerId);
        return openedEarliest == null || delayMicros == null ? RemoteReading.NONE : openedEarliest + delayMicros;
    }

    /** Returns a time from {@link #openedEarliest} within which nobody was prompted. */
    public long getRoomDelayMicros() {
        return promptDelays.getRoomDelayMicros(openedEarliest);
    }

    /** Returns the longest time from {@code proposedEarliest} to the point from which a prompt delay counts. */
    public long getFanOutDelayMicros(long proposedEarliest) {
        return Math.max(openedLatest - proposedEarliest, getRoomDelayMicros());
    }

    public boolean hasBothBounds() {
        return openedEarliest != null && measured;
    }

    /** Returns whether both bounds are known and close. A replica that lagged at the opening has distant ones. */
    public boolean isPrecise() {
        return openedEarliest != null && measured && openedLatest - openedEarliest <= MAX_PRECISE_INTERVAL_MICROS;
    }

    /** Returns an overestimate of the age at {@code time}, or {@link Durations#UNKNOWN}. */
    public long getMaxMicros(long time) {
        // Bounds from two clocks can cross by their drift.
        return openedEarliest == null ? Durations.UNKNOWN : Math.max(0, time - Math.min(openedEarliest, openedLatest));
    }

    /** Returns an underestimate of the age at {@code time}, or {@link Durations#UNKNOWN}. */
    public long getMinMicros(long time) {
        return measured ? Math.max(0, time - openedLatest) : Durations.UNKNOWN;
    }
}
