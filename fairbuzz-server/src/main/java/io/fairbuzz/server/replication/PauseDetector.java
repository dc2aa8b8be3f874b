package io.fairbuzz.server.replication;

import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Notices when this process, or its executor, did not run for a while. Confined to that executor's thread. */
final class PauseDetector {
    private static final long SAMPLE_INTERVAL_MILLIS = 100;
    private static final long MIN_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(300);
    private static final long DRAIN_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private long lastSampleNanos = System.nanoTime();
    private long lastPauseEndNanos = lastSampleNanos - DRAIN_NANOS;

    PauseDetector(ScheduledThreadPoolExecutor executor) {
        executor.scheduleWithFixedDelay(this::sampleClock, 0, SAMPLE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    boolean wasRecentlyPaused() {
        sampleClock();
        return lastSampleNanos - lastPauseEndNanos < DRAIN_NANOS;
    }

    private void sampleClock() {
        long nowNanos = System.nanoTime();
        if (nowNanos - lastSampleNanos > MIN_PAUSE_NANOS) {
            lastPauseEndNanos = nowNanos;
        }
        lastSampleNanos = nowNanos;
    }
}
