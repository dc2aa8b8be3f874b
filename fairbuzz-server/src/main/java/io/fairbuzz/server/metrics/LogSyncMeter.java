package io.fairbuzz.server.metrics;

import io.fairbuzz.server.storage.StallWatchdog;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;

/** Measures how long this node's disk currently takes to make a batch of log entries durable. Thread-safe. */
public final class LogSyncMeter {
    private static final long MAX_SAMPLE_AGE_MILLIS = 60_000;

    private final Timer timer;
    private TimerTotal lastTotal;
    private double previousMeanMillis;
    private double meanMillis;
    private long sampledAtMillis;

    public LogSyncMeter(MeterRegistry registry) {
        timer = registerTimer(registry);
        lastTotal = TimerTotal.readTotal(timer);
    }

    public static Timer registerTimer(MeterRegistry registry) {
        return Timer.builder("fairbuzz.replication.log.sync")
                .description("Time to write and fsync one batch of log entries")
                .register(registry);
    }

    /**
     * Returns the lower mean of the last two intervals between calls that had writes, so that one stall does not count.
     * Returns 0 after a minute without a write. A disk access that has not returned counts with its age.
     */
    public synchronized int measureSyncMillis(long nowMillis) {
        TimerTotal total = TimerTotal.readTotal(timer);
        if (total.count() > lastTotal.count()) {
            previousMeanMillis = meanMillis;
            meanMillis = total.computeMeanMillisSince(lastTotal);
            lastTotal = total;
            sampledAtMillis = nowMillis;
        }
        int completedMillis = nowMillis - sampledAtMillis <= MAX_SAMPLE_AGE_MILLIS
                ? (int) Math.min(meanMillis, previousMeanMillis)
                : 0;
        return Math.max(completedMillis, StallWatchdog.INSTANCE.getStallMillis());
    }
}
