package io.fairbuzz.server.warmup;

import java.lang.management.ManagementFactory;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Starts a garbage collection when a burst of allocation has ended. ZGC's own rules react to heap growth, so they start
 * it during a burst, when no core is free. The next burst then also reuses mapped pages, and causes no page faults.
 */
public final class CollectionScheduler implements AutoCloseable {
    private static final long SAMPLE_INTERVAL_MILLIS = 500;

    /** The heap growth between two samples that counts as a burst. */
    private static final long MIN_BURST_BYTES = 10L << 20;

    /** A burst ends when the growth between two samples has fallen by this factor. */
    private static final int BURST_END_FACTOR = 4;

    private static final long MIN_GARBAGE_BYTES = 48L << 20;

    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("gc-scheduler").daemon().factory());
    private long previousUsedBytes = Long.MAX_VALUE;

    /** The used heap after the last collection, whatever started it. */
    private long liveBytes;

    private long peakGrowthBytes;

    CollectionScheduler() {}

    /** The result does nothing under another collector, where {@link System#gc} stops all threads. */
    public static CollectionScheduler start() {
        CollectionScheduler scheduler = new CollectionScheduler();
        if (ManagementFactory.getGarbageCollectorMXBeans().stream()
                .anyMatch(collector -> collector.getName().startsWith("ZGC"))) {
            scheduler.timer.scheduleWithFixedDelay(
                    scheduler::sampleHeap, 0, SAMPLE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        }
        return scheduler;
    }

    @Override
    public void close() {
        timer.shutdownNow();
    }

    /** Returns whether to collect now. The cost grows with the live heap, so the required garbage does too. */
    boolean recordSample(long usedBytes) {
        long growthBytes = usedBytes - previousUsedBytes;
        previousUsedBytes = usedBytes;
        if (growthBytes < 0) {
            liveBytes = usedBytes;
        }
        if (growthBytes * BURST_END_FACTOR > peakGrowthBytes) {
            peakGrowthBytes = Math.max(peakGrowthBytes, growthBytes);
            return false;
        }
        boolean burstEnded = peakGrowthBytes >= MIN_BURST_BYTES;
        peakGrowthBytes = 0;
        return burstEnded && usedBytes - liveBytes >= Math.max(MIN_GARBAGE_BYTES, liveBytes);
    }

    private void sampleHeap() {
        if (recordSample(readUsedBytes())) {
            System.gc();
            recordSample(readUsedBytes());
        }
    }

    private static long readUsedBytes() {
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
