package io.fairbuzz.core.timing;

import java.util.List;
import java.util.stream.Stream;

/**
 * Counts one gateway's responsive main connections by the time of their last probe. That gateway's thread updates the
 * counts, and any thread reads their snapshots.
 */
final class ProbeCoverage {
    /** Stands for a connection that is not counted. */
    static final long NO_BUCKET = Long.MIN_VALUE;

    private static final long BUCKET_MICROS = 100_000;
    /** A probe that is older than this many buckets precedes every time of which {@link Snapshot#countProbedAfter} is asked. */
    private static final int BUCKET_COUNT = 160;

    /** Spans {@link Timeouts#ALARM_SILENCE_MICROS}. */
    private static final int SNAPSHOT_COUNT = 14;

    /** {@code counts} is a ring that ends with {@code lastBucket}. */
    @SuppressWarnings("ArrayRecordComponent")
    record Snapshot(long takenAt, int connectionCount, long lastBucket, int[] counts) {
        int countProbedAfter(long time) {
            int sum = 0;
            for (long bucket = Math.max(toBucket(time), lastBucket - BUCKET_COUNT) + 1;
                    bucket <= lastBucket;
                    bucket++) {
                sum += counts[toIndex(bucket)];
            }
            return sum;
        }
    }

    private final int[] counts = new int[BUCKET_COUNT];
    private long lastBucket;
    private int connectionCount;
    /** Newest first. */
    private volatile List<Snapshot> snapshots;

    ProbeCoverage(long now) {
        lastBucket = toBucket(now);
        snapshots = List.of(new Snapshot(now, 0, lastBucket, counts.clone()));
    }

    /** Returns the start of the bucket of {@code time}. */
    static long roundDown(long time) {
        return toBucket(time) * BUCKET_MICROS;
    }

    /** Counts a probe of the connection whose last one is in {@code previousBucket}, and returns its new bucket. */
    long recordProbe(long previousBucket, long sentAt) {
        removeConnection(previousBucket);
        long bucket = Math.max(Math.max(previousBucket, toBucket(sentAt)), lastBucket - BUCKET_COUNT + 1);
        advanceTo(bucket);
        connectionCount++;
        counts[toIndex(bucket)]++;
        return bucket;
    }

    void removeConnection(long bucket) {
        if (bucket != NO_BUCKET) {
            connectionCount--;
            counts[toIndex(bucket)] -= bucket > lastBucket - BUCKET_COUNT ? 1 : 0;
        }
    }

    /** Takes at most one snapshot for each bucket. */
    void takeDueSnapshot(long now) {
        if (toBucket(now) > toBucket(snapshots.getFirst().takenAt())) {
            advanceTo(toBucket(now));
            Snapshot snapshot = new Snapshot(now, connectionCount, lastBucket, counts.clone());
            snapshots = Stream.concat(Stream.of(snapshot), snapshots.stream())
                    .limit(SNAPSHOT_COUNT)
                    .toList();
        }
    }

    /** Returns the newest snapshot up to {@code time}, or else the oldest. */
    Snapshot findSnapshot(long time) {
        List<Snapshot> current = snapshots;
        return current.stream()
                .filter(snapshot -> snapshot.takenAt() <= time)
                .findFirst()
                .orElse(current.getLast());
    }

    private void advanceTo(long bucket) {
        for (lastBucket = Math.max(lastBucket, bucket - BUCKET_COUNT); lastBucket < bucket; ) {
            counts[toIndex(++lastBucket)] = 0;
        }
    }

    private static long toBucket(long time) {
        return Math.floorDiv(time, BUCKET_MICROS);
    }

    private static int toIndex(long bucket) {
        return Math.floorMod(bucket, BUCKET_COUNT);
    }
}
