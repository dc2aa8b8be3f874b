package io.fairbuzz.server.replication.raft;

import io.fairbuzz.core.timing.LeakyBucket;
import io.fairbuzz.server.replication.storage.SnapshotDownload;
import java.util.concurrent.TimeUnit;

/** Spaces snapshot chunks evenly. The library's own throttle sends in bursts and then sleeps for a second. */
public final class CopyThrottle {
    private final long bytesPerSecond;
    private final LeakyBucket chunks = new LeakyBucket();

    public CopyThrottle(long bytesPerSecond) {
        this.bytesPerSecond = bytesPerSecond;
    }

    /** Runs {@code startCopy}, which must not block, when it is the turn of one more chunk. */
    synchronized void scheduleChunk(Runnable startCopy) {
        long nowNanos = System.nanoTime();
        long delayNanos = chunks.getLevel(nowNanos);
        chunks.addCost(SnapshotDownload.CHUNK_BYTES * 1_000_000_000L / bytesPerSecond, nowNanos);
        RaftTimers.SCHEDULER.schedule(startCopy, delayNanos, TimeUnit.NANOSECONDS);
    }
}
