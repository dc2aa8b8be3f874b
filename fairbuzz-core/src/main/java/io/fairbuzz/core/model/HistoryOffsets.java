package io.fairbuzz.core.model;

/**
 * The shard IDs and feed positions that a new history skips. Two restores or recoveries from one state cannot know of each other, so
 * the wall clock separates them.
 */
public final class HistoryOffsets {
    /** Fits into the 9 digits of a room ID. */
    public static final int MAX_ELAPSED_SECONDS = 999_000_000;

    /** Exceeds the number of shards that a lost history has created. */
    public static final int RESERVED_SHARD_COUNT = 10_000;

    private static final int OFFSET_CYCLE_SECONDS = 10_000_000;

    /** Exceeds the lasting event rate of a shard. */
    private static final long FEED_POSITIONS_PER_MILLISECOND = 100;

    /** 2025-01-01T00:00:00Z. */
    private static final long ORIGIN_MILLIS = 1_735_689_600_000L;

    private HistoryOffsets() {}

    /** Returns whether the offsets rise with {@code epochMillis}. Outside that period, they repeat in cycles. */
    public static boolean isValidTime(long epochMillis) {
        return computeElapsedMillis(epochMillis) == epochMillis - ORIGIN_MILLIS;
    }

    /**
     * Counts seconds, because no cluster lastingly creates a shard in each. If {@code maxShardId} is ahead of the clock, the seconds
     * count from it, in cycles of {@link #OFFSET_CYCLE_SECONDS}.
     */
    public static int computeNextShardId(int maxShardId, long epochMillis) {
        int elapsedSeconds = (int) (computeElapsedMillis(epochMillis) / 1000);
        return elapsedSeconds > maxShardId
                ? elapsedSeconds
                : maxShardId + RESERVED_SHARD_COUNT + elapsedSeconds % OFFSET_CYCLE_SECONDS;
    }

    /** Returns what a recovery adds to its feed gap. */
    public static long computeFeedOffset(long epochMillis) {
        return computeElapsedMillis(epochMillis) * FEED_POSITIONS_PER_MILLISECOND;
    }

    private static long computeElapsedMillis(long epochMillis) {
        return Math.floorMod(epochMillis - ORIGIN_MILLIS, MAX_ELAPSED_SECONDS * 1000L);
    }
}
