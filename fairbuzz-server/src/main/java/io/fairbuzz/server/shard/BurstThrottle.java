package io.fairbuzz.server.shard;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Delays the work that no player waits for while a gateway of this node has a backlog of writes: followers' state
 * machines, and the storing of large rankings. Logs, and so commits, are not delayed. Thread-safe.
 */
public final class BurstThrottle {
    /** Bridges the gaps between the packets of one burst. */
    private static final long QUIET_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

    /** Covers a burst of 300 ms and its rulings. It also bounds what a follower has to catch up in a failover. */
    static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private volatile long quietAtNanos = System.nanoTime();

    public void recordBacklog(long nowNanos) {
        quietAtNanos = nowNanos + QUIET_NANOS;
    }

    /** Returns for how much longer work that has been ready since {@code readyAtNanos} should wait, or 0. */
    long getDelayNanos(long readyAtNanos, long nowNanos) {
        return Math.max(0, Math.min(quietAtNanos - nowNanos, readyAtNanos + MAX_DELAY_NANOS - nowNanos));
    }

    /** Blocks until {@link #getDelayNanos} is 0. */
    void waitUntilQuiet(long readyAtNanos) {
        long delayNanos;
        while ((delayNanos = getDelayNanos(readyAtNanos, System.nanoTime())) > 0) {
            LockSupport.parkNanos(delayNanos);
        }
    }
}
