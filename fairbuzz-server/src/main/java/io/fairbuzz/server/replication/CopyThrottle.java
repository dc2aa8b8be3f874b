package io.fairbuzz.server.replication;

import io.fairbuzz.core.timing.LeakyBucket;
import java.util.concurrent.TimeUnit;

/** Spaces snapshot chunks evenly. The library's own throttle sends in bursts and then sleeps for a second. */
final class CopyThrottle {
    private final long bytesPerSecond;
    private final LeakyBucket chunks = new LeakyBucket();

    CopyThrottle(long bytesPerSecond) {
        this.bytesPerSecond = bytesPerSecond;
    }

    /** Runs {@code startCopy}, which must not block, when it is the turn of one more chunk. */
    synchronized void scheduleChunk(Runnable startCopy) {
        long nowNanos = System.nanoTime();
        long delayNanos = chunks.getLevel(nowNanos);
        chunks.addCost(RaftNodeOptions.SNAPSHOT_CHUNK_BYTES * 1_000_000_000L / bytesPerSecond, nowNanos);
        RaftTimers.SCHEDULER.schedule(startCopy, delayNanos, TimeUnit.NANOSECONDS);
    }
}
