package io.fairbuzz.server.warmup;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryUsage;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Queue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Collects the young generation while the node is quiet, so that the next burst fits into it. The collector by itself
 * pauses when that space is full, which is nearly always during a burst.
 */
public final class CollectionScheduler implements AutoCloseable {
    private static final long SAMPLE_INTERVAL_MILLIS = 500;

    /** Rooms with a slow link close up to a second after a burst, and allocate too little to be noticed. */
    private static final int QUIET_SAMPLE_COUNT = 3;

    // In percent of the eden space.
    private static final int MAX_QUIET_GROWTH_PERCENT = 4;
    private static final int MIN_USED_PERCENT = 35;

    private static final int FILLER_BYTES = 256 * 1024;

    /** Keeps a compiler from removing the allocation. */
    private static final AtomicReference<byte[]> FILLER = new AtomicReference<>();

    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("gc-scheduler").daemon().factory());

    private final Queue<Long> earlierUsedBytes =
            new ArrayDeque<>(Collections.nCopies(QUIET_SAMPLE_COUNT, Long.MAX_VALUE));

    CollectionScheduler() {}

    /** The result does nothing under a concurrent collector, which has no eden space. */
    public static CollectionScheduler start() {
        CollectionScheduler scheduler = new CollectionScheduler();
        ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getName().endsWith("Eden Space"))
                .forEach(eden -> scheduler.timer.scheduleWithFixedDelay(
                        () -> scheduler.sampleEden(eden), 0, SAMPLE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS));
        return scheduler;
    }

    @Override
    public void close() {
        timer.shutdownNow();
    }

    /** Returns whether to collect now. */
    boolean recordSample(long usedBytes, long capacityBytes) {
        long growthBytes = usedBytes - earlierUsedBytes.remove();
        earlierUsedBytes.add(usedBytes);
        return growthBytes >= 0
                && 100 * growthBytes <= MAX_QUIET_GROWTH_PERCENT * capacityBytes
                && 100 * usedBytes >= MIN_USED_PERCENT * capacityBytes;
    }

    private void sampleEden(MemoryPoolMXBean eden) {
        MemoryUsage usage = eden.getUsage();
        if (recordSample(usage.getUsed(), usage.getCommitted())) {
            fillEden(eden);
        }
    }

    /** The JVM has no call for a young collection alone, and {@link System#gc} would keep G1 from its mixed ones. */
    static void fillEden(MemoryPoolMXBean eden) {
        long peakBytes = 0;
        for (long usedBytes = 0;
                usedBytes >= peakBytes;
                usedBytes = eden.getUsage().getUsed()) {
            peakBytes = usedBytes;
            FILLER.set(new byte[FILLER_BYTES]);
        }
    }
}
