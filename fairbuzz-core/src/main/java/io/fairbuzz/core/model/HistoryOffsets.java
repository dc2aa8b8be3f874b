package io.fairbuzz.core.model;

import java.util.random.RandomGenerator;

/**
 * The shard IDs and feed positions that a new history skips. Two restores or recoveries from one state cannot know of each other, so
 * each draws its own at random. See journal/decisions/random-history-ids.md.
 */
public final class HistoryOffsets {
    /** Leaves a million further shard IDs within the 9 digits of a room ID. */
    public static final int MAX_FIRST_SHARD_ID = 999_000_000;

    /** Exceeds the number of shards that a lost history has created. */
    public static final int RESERVED_SHARD_COUNT = 10_000;

    /** Hundreds of such offsets in a row keep a feed position below 2^53, which every JSON parser reads exactly. */
    public static final long FEED_OFFSET_BOUND = 1L << 44;

    /** A history draws from this fraction of the unused shard IDs, and leaves the rest to its successors. */
    private static final int SHARD_RANGE_DIVISOR = 8;

    private HistoryOffsets() {}

    /** Returns the first shard ID of a history that continues from a state whose IDs end at {@code maxShardId}. */
    public static int generateFirstShardId(int maxShardId, RandomGenerator random) {
        int minShardId = maxShardId + RESERVED_SHARD_COUNT;
        return minShardId + random.nextInt(Math.max(1, (MAX_FIRST_SHARD_ID - minShardId) / SHARD_RANGE_DIVISOR));
    }

    /** Returns what a restore or a recovery adds to its feed gap. */
    public static long generateFeedOffset(RandomGenerator random) {
        return random.nextLong(FEED_OFFSET_BOUND);
    }
}
