package io.fairbuzz.server.shard;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Delays a node's followers while its primaries publish rulings. Followers rank and store the same rooms at the same
 * moment, and no player waits for that. Their logs, and so every commit, are not delayed. Thread-safe.
 */
final class FollowerThrottle {
    private static final long QUIET_NANOS = TimeUnit.MILLISECONDS.toNanos(30);
    private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** A smaller shard's rulings leave enough CPU. */
    private static final int MIN_SEAT_COUNT = 1000;

    private volatile long quietAtNanos = System.nanoTime();

    void recordRuling(int shardSeatCount) {
        if (shardSeatCount >= MIN_SEAT_COUNT) {
            quietAtNanos = System.nanoTime() + QUIET_NANOS;
        }
    }

    /** Blocks a follower's thread before it applies an entry that it received at {@code receivedAtNanos}. */
    void waitUntilQuiet(long receivedAtNanos) {
        while (true) {
            long nowNanos = System.nanoTime();
            long remainingNanos = Math.min(quietAtNanos - nowNanos, receivedAtNanos + MAX_DELAY_NANOS - nowNanos);
            if (remainingNanos <= 0) {
                return;
            }
            LockSupport.parkNanos(remainingNanos);
        }
    }
}
