package io.fairbuzz.server.memory;

/** A leaky bucket whose level is the time that it needs to empty. All values are in the unit of the caller's clock. Not thread-safe. */
public final class LeakyBucket {
    private long emptyAt = Long.MIN_VALUE;

    public void addCost(long duration, long now) {
        emptyAt = Math.max(emptyAt, now) + duration;
    }

    public long getLevel(long now) {
        return Math.max(emptyAt, now) - now;
    }
}
