package io.fairbuzz.core.primary;

import io.fairbuzz.core.link.LinkTimeouts;

/**
 * Sums the time in which the service, and not a player's link, may have held up prompts or joins on one shard. Times
 * are clock readings.
 */
final class OutageClock {
    private long lostMicros;
    private long outageEndedAt;
    private long disturbedAt;
    private long overloadEndsAt = Long.MIN_VALUE;

    /** A new primary follows an outage that ends at {@code now}. */
    OutageClock(long now) {
        outageEndedAt = now;
        disturbedAt = now;
    }

    /** Overlapping outages count once. */
    void recordOutage(long durationMicros, long now) {
        lostMicros += Math.min(durationMicros, now - outageEndedAt);
        outageEndedAt = now;
        disturbedAt = now;
    }

    /** Records a gateway's report that it refuses or delays joins, which it repeats with each heartbeat. */
    void recordOverload(long now) {
        recordOutage(LinkTimeouts.STALL_MICROS, now);
        overloadEndsAt = now + LinkTimeouts.STALL_MICROS;
    }

    /** Records that a player has returned from an outage, so others may still be queued where no gateway sees them. */
    void recordRecovery(long now) {
        disturbedAt = now;
    }

    long getLostMicros() {
        return lostMicros;
    }

    /** Returns the time of the last outage or recovery. */
    long getDisturbedAt() {
        return disturbedAt;
    }

    boolean hadOutageSince(long since) {
        return outageEndedAt >= since;
    }

    boolean isOverloaded(long now) {
        return now < overloadEndsAt;
    }
}
