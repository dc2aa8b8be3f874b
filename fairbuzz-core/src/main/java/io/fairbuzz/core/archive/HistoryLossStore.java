package io.fairbuzz.core.archive;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import java.util.Objects;

/** The recoveries after which a shard may lack committed records. One thread writes, and any may read. */
public final class HistoryLossStore {
    /** Exceeds the number of events that a surviving replica can have missed. */
    private static final long MIN_GAP_LENGTH = 1L << 32;

    /** Separates the positions of two recoveries from one log, whose epochs are random, if their clocks show one time. */
    private static final long GAP_LENGTH_PER_EPOCH = 1L << 18;

    private final KeyValueStore store;
    private final RestoreStore restore;

    HistoryLossStore(KeyValueStore store, RestoreStore restore) {
        this.store = store;
        this.restore = restore;
    }

    /** Returns the epoch of the last marked loss, or 0. */
    public long readEpoch() {
        return Objects.requireNonNullElse(
                store.findValue(ArchiveKeys.createResetEpochKey(), BinaryReader::readLong), 0L);
    }

    public void putEpoch(long epoch) {
        store.put(
                ArchiveKeys.createResetEpochKey(),
                new BinaryWriter().writeNumber(epoch).toByteArray());
    }

    /** Skips the positions that the lost histories of {@code epochCount} epochs may have used after {@code lastPosition}. */
    public void addFeedGap(long lastPosition, long epochCount, long feedOffset) {
        long resumePosition = FeedGap.getNextPosition(restore.listGaps(), lastPosition)
                + MIN_GAP_LENGTH
                + feedOffset
                + epochCount * GAP_LENGTH_PER_EPOCH;
        store.put(ArchiveKeys.createFeedGapKey(lastPosition), new FeedGap(lastPosition, resumePosition).encode());
    }
}
