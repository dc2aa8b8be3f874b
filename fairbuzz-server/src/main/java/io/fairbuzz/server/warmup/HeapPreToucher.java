package io.fairbuzz.server.warmup;

import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;

/**
 * Grows the heap as players join, so that a burst allocates from pages that are already mapped. Page faults on a
 * growing heap otherwise double the lag, and pre-touching the whole heap at start would make every idle node large.
 */
public final class HeapPreToucher implements AutoCloseable {
    private static final long MIN_BYTES_PER_PLAYER = 64 * 1024;

    /** Well above the minimum, so that the heap grows in a few steps. */
    private static final long TARGET_BYTES_PER_PLAYER = 160 * 1024;

    private static final int MIN_PLAYER_COUNT = 500;
    private static final int CHUNK_BYTES = 64 * 1024;
    private static final long CHECK_INTERVAL_MILLIS = 500;

    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("heap-pre-touch").daemon().factory());
    private long touchedBytes;

    @SuppressWarnings("UnusedVariable") // The store keeps the compiler from removing the allocation.
    private volatile byte[] lastChunk = new byte[0];

    public HeapPreToucher(IntSupplier playerCount) {
        timer.scheduleWithFixedDelay(
                () -> growHeap(playerCount.getAsInt()),
                CHECK_INTERVAL_MILLIS,
                CHECK_INTERVAL_MILLIS,
                TimeUnit.MILLISECONDS);
    }

    @Override
    public void close() {
        timer.shutdownNow();
    }

    private void growHeap(int playerCount) {
        if (playerCount < MIN_PLAYER_COUNT) {
            touchedBytes = 0; // The collector returns unused pages to the system.
            return;
        }
        Runtime runtime = Runtime.getRuntime();
        long maxBytes = runtime.maxMemory() / 4 * 3;
        if (touchedBytes >= Math.min(maxBytes, playerCount * MIN_BYTES_PER_PLAYER)) {
            return;
        }
        touchedBytes = Math.min(maxBytes, playerCount * TARGET_BYTES_PER_PLAYER);
        for (long allocatedBytes = 0;
                allocatedBytes < 2 * touchedBytes && runtime.totalMemory() < touchedBytes;
                allocatedBytes += CHUNK_BYTES) {
            lastChunk = new byte[CHUNK_BYTES];
        }
        System.gc(); // Concurrent under ZGC. It frees the chunks now, and not during a burst.
    }
}
