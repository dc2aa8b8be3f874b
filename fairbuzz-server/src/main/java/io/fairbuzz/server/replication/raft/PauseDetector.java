package io.fairbuzz.server.replication.raft;

import java.util.concurrent.TimeUnit;

/** Notices when this process did not run for a while. Thread-safe. */
final class PauseDetector {
    private static final long MIN_PAUSE_NANOS = RaftTimers.SCHEDULER_GRID_NANOS + TimeUnit.MILLISECONDS.toNanos(200);
    private static final long DRAIN_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private long lastSampleNanos = System.nanoTime();
    private long lastPauseEndNanos = lastSampleNanos - DRAIN_NANOS;

    /** Samples the clock together with the heartbeats, so that it needs no wake-up of its own. */
    PauseDetector() {
        RaftTimers.SCHEDULER.scheduleAtFixedRate(
                this::sampleClock,
                RaftTimers.roundDelayToGrid(RaftTimers.SCHEDULER_GRID_NANOS),
                RaftTimers.SCHEDULER_GRID_NANOS,
                TimeUnit.NANOSECONDS);
    }

    synchronized boolean wasRecentlyPaused() {
        sampleClock();
        return lastSampleNanos - lastPauseEndNanos < DRAIN_NANOS;
    }

    private synchronized void sampleClock() {
        long nowNanos = System.nanoTime();
        if (nowNanos - lastSampleNanos > MIN_PAUSE_NANOS) {
            lastPauseEndNanos = nowNanos;
        }
        lastSampleNanos = nowNanos;
    }
}
