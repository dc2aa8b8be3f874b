package io.fairbuzz.server.replication;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Consumes a replicated log. Methods are called one at a time, not always on the same thread. An exception halts the
 * process. The state starts empty: it is the latest snapshot, if any, plus the entries after it.
 */
public interface ReplicatedStateMachine {
    /** Applies a committed entry. Indexes increase but have gaps, which hold Raft's own entries. Must not block. */
    void apply(long index, long term, byte[] data);

    /**
     * Returns a value that is equal on all replicas, of any release, after exactly the entries passed to {@link #apply} so
     * far. Replicas compare it, together with a digest of those entries.
     */
    default CompletableFuture<Long> readStateDigest() {
        return CompletableFuture.completedFuture(0L);
    }

    /** For the leader. Names the part of the stored state that the replicas compare next, or returns null. Must not block. */
    default byte @Nullable [] findNextStoreRange() {
        return null;
    }

    /** Like {@link #readStateDigest}, for a {@code range} that the leader's {@link #findNextStoreRange} returned. */
    default CompletableFuture<Long> readStoreDigest(byte[] range) {
        return CompletableFuture.completedFuture(0L);
    }

    /** Returns whether nothing has been applied although the group is known to have committed entries. Any thread may call it. */
    default boolean hasLostHistory() {
        return false;
    }

    /** This replica leads in {@code term}, and {@link #apply} was called for every entry of earlier terms. */
    void onLeaderStart(long term);

    /** The leadership ended. Entries appended in it may still commit. */
    void onLeaderStop();

    /** This follower has lost its leader, and may soon lead. */
    default void onLeaderLoss() {}

    /**
     * Writes the state after exactly the entries passed to {@link #apply} so far into the existing, empty {@code
     * directory}, as regular files that are never modified afterward (hard links are fine). The caller fsyncs them.
     * Further entries may be passed before the future completes.
     */
    CompletableFuture<Void> saveSnapshot(Path directory);

    /**
     * Replaces the whole state before returning. {@code directory} must not be modified and may be deleted afterward.
     * It also holds files of the replication layer, whose names start with two underscores.
     */
    void loadSnapshot(Path directory) throws IOException;
}
