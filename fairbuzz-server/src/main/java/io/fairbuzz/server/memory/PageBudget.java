package io.fairbuzz.server.memory;

import java.util.concurrent.Semaphore;

/** Limits the entries of the reply pages that are in progress. Thread-safe. */
public final class PageBudget {
    /** The heap of a decoded ranking entry with the longest player ID and choice. */
    private static final int BYTES_PER_ITEM = 512;

    private final Semaphore itemPermits;

    public PageBudget(long limitBytes) {
        itemPermits = new Semaphore(Math.clamp(limitBytes / BYTES_PER_ITEM, 0, Integer.MAX_VALUE));
    }

    /** After true, the caller must call {@link #releaseItems}. */
    public boolean tryAcquireItems(int itemCount) {
        return itemPermits.tryAcquire(itemCount);
    }

    public void releaseItems(int itemCount) {
        itemPermits.release(itemCount);
    }
}
