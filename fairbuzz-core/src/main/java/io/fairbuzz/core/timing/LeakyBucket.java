package io.fairbuzz.core.timing;

/** A leaky bucket whose level is the time that it needs to empty. All values are in the unit of the caller's clock. Not thread-safe. */
public final class LeakyBucket {
    private final long maxLevel;
    private long emptyAt = Long.MIN_VALUE / 2;

    public LeakyBucket() {
        this(Long.MAX_VALUE);
    }

    /** A cost beyond {@code maxLevel} is discarded. */
    public LeakyBucket(long maxLevel) {
        this.maxLevel = maxLevel;
    }

    public void addCost(long duration, long now) {
        emptyAt = now + Math.min(getLevel(now) + duration, maxLevel);
    }

    public long getLevel(long now) {
        return Math.max(emptyAt, now) - now;
    }

    /** Returns the time from which the level is at most {@code level}. */
    public long getTimeAtLevel(long level) {
        return emptyAt - level;
    }
}
