package io.fairbuzz.core.timing;

/** A leaky bucket whose level is the time that it needs to empty. All values are in the unit of the caller's clock. Not thread-safe. */
public final class LeakyBucket {
    /** The empty time of a bucket that has had no cost. */
    public static final long INITIAL_EMPTY_TIME = Long.MIN_VALUE / 2;

    private final long maxLevel;
    private long emptyAt = INITIAL_EMPTY_TIME;

    public LeakyBucket() {
        this(Long.MAX_VALUE);
    }

    /** A cost beyond {@code maxLevel} is discarded. */
    public LeakyBucket(long maxLevel) {
        this.maxLevel = maxLevel;
    }

    /** Returns when a bucket that empties at {@code emptyAt} does so after a further cost. For a caller that stores only that time. */
    public static long computeEmptyTime(long emptyAt, long duration, long now) {
        return Math.max(emptyAt, now) + duration;
    }

    public void addCost(long duration, long now) {
        emptyAt = now + Math.min(computeEmptyTime(emptyAt, duration, now) - now, maxLevel);
    }

    public long getLevel(long now) {
        return Math.max(emptyAt, now) - now;
    }

    /** Returns the time from which the level is at most {@code level}. */
    public long getTimeAtLevel(long level) {
        return emptyAt - level;
    }
}
