package io.fairbuzz.core.wait;

import io.fairbuzz.core.timing.PathClock;
import io.fairbuzz.core.timing.Timeouts;

/**
 * Keeps a wait from ending in an outage that no node has detected yet: the wait ends only once some client has completed a
 * round trip after it. Pings are requested in advance, so that this adds little time.
 */
final class PathConfirmation {
    private static final long PING_LEAD_MICROS = Timeouts.SLOW_LINK_MICROS;
    private static final long CHECK_INTERVAL_MICROS = 25_000;

    /** By then a node has detected any outage, which stops the clock. Clients that join but answer no ping would confirm nothing. */
    private static final long MAX_CONFIRMATION_MICROS = Timeouts.RECONNECT_ALLOWANCE_MICROS;

    private final PathClock clock;
    private long confirmedAt;
    private long requestedUntil = Long.MIN_VALUE;

    /** {@code clock} measures the waits. */
    PathConfirmation(PathClock clock, long now) {
        this.clock = clock;
        this.confirmedAt = now;
    }

    /** Records that clients could reach the shard at {@code time}. */
    void recordConfirmation(long time) {
        confirmedAt = Math.max(confirmedAt, time);
    }

    /** Returns whether a wait is about to end, and no round trip has just been completed. */
    boolean needsPings(long now) {
        return confirmedAt < requestedUntil
                && now < requestedUntil + PING_LEAD_MICROS
                && now - confirmedAt > CHECK_INTERVAL_MICROS;
    }

    /** Returns whether a round trip has followed the end of a wait. See {@link #checkWait} for {@code remainingMicros}. */
    boolean isConfirmed(long remainingMicros, long now) {
        return remainingMicros + clock.getElapsedMicros(confirmedAt, now) <= 0;
    }

    /** Returns the time until the next check of a wait, or 0 if it has ended. {@code remainingMicros} is negative by the time since it ran out. */
    long checkWait(long remainingMicros, long now) {
        if (remainingMicros > PING_LEAD_MICROS) {
            return remainingMicros - PING_LEAD_MICROS;
        }
        if (isConfirmed(remainingMicros, now) || remainingMicros < -MAX_CONFIRMATION_MICROS) {
            return 0;
        }
        long delayMicros = remainingMicros > 0 ? remainingMicros : CHECK_INTERVAL_MICROS;
        requestedUntil = Math.max(requestedUntil, now + delayMicros);
        return delayMicros;
    }
}
