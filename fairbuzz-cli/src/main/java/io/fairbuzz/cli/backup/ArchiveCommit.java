package io.fairbuzz.cli.backup;

import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One step of a continuous backup, which is a point if it {@link #isRestorable}. A shard's state is its copy, followed by the changes of every commit after the copy's
 * {@code sequence}, up to this one.
 *
 * @param sequence counts from 1, without gaps
 * @param epochMillis follows every change in this commit, by the follower's clock. See {@link ArchiveClock#readEpochMillis}
 * @param followedMillis for how long followers have run before this commit, by their monotonic clocks
 * @param restorableSequence the last commit up to this one that is a consistent cut and has a copy of every shard, or 0
 * @param changes the changes of all shards since the previous commit
 */
record ArchiveCommit(
        int formatVersion,
        String clusterId,
        long sequence,
        long epochMillis,
        long followedMillis,
        long restorableSequence,
        String signingKeyId,
        Map<Integer, Shard> shards,
        ObjectRun changes) {
    /**
     * @param index the last log entry of {@code epoch} that the commit holds
     * @param feedPosition the commit holds the events up to here, with their data in all shards
     * @param firstSequence the commits after this one hold every change of the shard
     * @param copy null until a copy that started at {@code firstSequence} or later has finished
     */
    record Shard(
            long epoch,
            long index,
            long feedPosition,
            long firstSequence,
            @Nullable Copy copy) {
        /** Returns whether {@code candidate} and the later commits give the shard's state, with fewer commits than before. */
        boolean canUseCopy(Copy candidate) {
            return candidate.index() <= index
                    && candidate.sequence() >= (copy == null ? firstSequence : copy.sequence() + 1);
        }

        Shard withCopy(Copy newCopy) {
            return new Shard(epoch, index, feedPosition, firstSequence, newCopy);
        }
    }

    /** All values of a shard at the log entry {@code index}. It started at {@code epochMillis}, after the commit {@code sequence}. */
    record Copy(long sequence, long epochMillis, long index, ObjectRun values) {}

    /** The data objects {@code <name>-0} to {@code <name>-<objectCount - 1>}. */
    record ObjectRun(String name, int objectCount) {}

    boolean isRestorable() {
        return restorableSequence == sequence;
    }

    Copy getCopy(int shard) {
        return Objects.requireNonNull(Objects.requireNonNull(shards.get(shard)).copy());
    }

    /** Returns the sequence of the oldest object that this commit, or a later one, needs for a restore. */
    long getOldestNeededSequence() {
        return shards.values().stream()
                .mapToLong(shard -> shard.copy() == null
                        ? shard.firstSequence()
                        : shard.copy().sequence())
                .min()
                .orElseThrow();
    }
}
