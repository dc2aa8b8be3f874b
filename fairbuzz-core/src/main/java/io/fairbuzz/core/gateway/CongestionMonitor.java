package io.fairbuzz.core.gateway;

import io.fairbuzz.core.timing.Timeouts;

/**
 * Detects a queue that delays most of a gateway's connections. It may lie in the network stack or a proxy, where the
 * process sees nothing but late pongs. See journal/decisions/reconnect-storms.md.
 */
final class CongestionMonitor {
    /** A pong is late if its round trip exceeds the connection's shortest one by this much. Clients dial at three times that. */
    private static final long MAX_EXCESS_MICROS = 500_000;

    /** The weight of one pong in the moving average. 22 consecutive late pongs then exceed a share of one half. */
    private static final double SAMPLE_WEIGHT = 1.0 / 32;

    /** A stalled proxy or client host releases many late pongs at once. Timely ones outweigh them within this time. */
    private static final long MIN_DURATION_MICROS = 500_000;

    /** A gateway whose primary is overdue sends no pings, so its last verdict stands for this long. */
    private static final long RETENTION_MICROS = Timeouts.WALL_TIME_LIMIT_MICROS;

    private double lateShare;
    private long congestedFrom;
    private long congestedUntil = Long.MIN_VALUE;
    private boolean forced;

    void forceCongestion() {
        forced = true;
    }

    void recordPong(long excessMicros, long now) {
        lateShare += SAMPLE_WEIGHT * ((excessMicros > MAX_EXCESS_MICROS ? 1 : 0) - lateShare);
        congestedFrom = now < congestedUntil ? congestedFrom : now + MIN_DURATION_MICROS;
        congestedUntil = lateShare > 0.5 ? now + RETENTION_MICROS : Math.min(congestedUntil, now);
    }

    boolean isCongested(long now) {
        return forced || (now >= congestedFrom && now < congestedUntil);
    }
}
