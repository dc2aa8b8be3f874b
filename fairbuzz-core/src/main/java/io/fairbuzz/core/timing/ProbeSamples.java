package io.fairbuzz.core.timing;

/**
 * Counts the recent probes of a node's main connections, and those of them that a long silence followed. Between questions,
 * only a part of the connections has been probed when the first timeout of a stall ends. Not thread-safe.
 */
final class ProbeSamples {
    private static final long BUCKET_MICROS = 100_000;
    private static final int COMPARED_BUCKET_COUNT = 15;
    /** Spans the compared buckets, and the longest time until a silence is reported. */
    private static final int BUCKET_COUNT = 64;

    // Indexed by the time of the probe, as a ring.
    private final long[] bucketNumbers = new long[BUCKET_COUNT];
    private final int[] probeCounts = new int[BUCKET_COUNT];
    private final int[] silenceCounts = new int[BUCKET_COUNT];

    void addProbes(int count, long now) {
        long number = Math.floorDiv(now, BUCKET_MICROS);
        int index = Math.floorMod(number, BUCKET_COUNT);
        if (bucketNumbers[index] != number) {
            bucketNumbers[index] = number;
            probeCounts[index] = 0;
            silenceCounts[index] = 0;
        }
        probeCounts[index] += count;
    }

    void addSilence(long probedAt) {
        long number = Math.floorDiv(probedAt, BUCKET_MICROS);
        int index = Math.floorMod(number, BUCKET_COUNT);
        silenceCounts[index] += bucketNumbers[index] == number ? 1 : 0;
    }

    /** Includes the next bucket, because probes are counted at the tick that follows them. */
    int countProbesUntil(long time) {
        return sumBuckets(probeCounts, time + BUCKET_MICROS);
    }

    int countSilencesUntil(long time) {
        return sumBuckets(silenceCounts, time + BUCKET_MICROS);
    }

    private int sumBuckets(int[] counts, long time) {
        long lastNumber = Math.floorDiv(time, BUCKET_MICROS);
        int sum = 0;
        for (long number = lastNumber; number > lastNumber - COMPARED_BUCKET_COUNT; number--) {
            int index = Math.floorMod(number, BUCKET_COUNT);
            sum += bucketNumbers[index] == number ? counts[index] : 0;
        }
        return sum;
    }
}
