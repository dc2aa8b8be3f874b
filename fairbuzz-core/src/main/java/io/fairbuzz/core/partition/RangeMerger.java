package io.fairbuzz.core.partition;

import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Ranks the entries of one {@link SortKeyRange}. It needs nothing from any other range, so any node can repeat its work. */
public final class RangeMerger {
    /** With this many buckets for each entry, about one entry in 16 shares its bucket. */
    private static final int BUCKETS_PER_ENTRY = 16;

    private final List<RunSlice> slices;
    private final MergedRun merged;
    private final SortedRun run;
    private final BitSet dropped;

    /**
     * @param slices one slice of every run, in a fixed order of the runs
     * @param dropsRepeats whether an entry gets rank 0 if an earlier one has its tie key. Requires {@link SortKeyRange#ALL}
     */
    public RangeMerger(List<RunSlice> slices, boolean dropsRepeats) {
        this.slices = slices;
        merged = MergedRun.mergeRuns(slices.stream().map(RunSlice::entries).toList());
        run = merged.getRun();
        dropped = dropsRepeats ? findRepeats(run.tieKeys) : new BitSet();
    }

    /**
     * Returns the reaction time of the {@code ordinal}-th correct entry of all runs, counted from 1, or
     * {@link SortedRun#NO_CORRECT_ANSWER} if this range does not hold it.
     */
    public int findCorrectMicros(int ordinal) {
        int skippedCount = ordinal
                - 1
                - slices.stream().mapToInt(RunSlice::earlierCorrectCount).sum();
        return skippedCount < 0
                ? SortedRun.NO_CORRECT_ANSWER
                : run.correct.stream()
                        .filter(position -> !dropped.get(position))
                        .skip(skippedCount)
                        .map(position -> run.reactionMicros[position])
                        .findFirst()
                        .orElse(SortedRun.NO_CORRECT_ANSWER);
    }

    /** Returns the ranks of each slice, in their order. */
    public List<RankSlice> rankSlices() {
        int rank = run.getEntryCount() - dropped.cardinality();
        int nextCorrect = SortedRun.NO_CORRECT_ANSWER;
        int[][] ranks = new int[slices.size()][];
        int[][] nextCorrectMicros = new int[slices.size()][];
        for (int source = 0; source < slices.size(); source++) {
            RunSlice slice = slices.get(source);
            rank += slice.startPosition();
            nextCorrect = Math.min(nextCorrect, slice.nextCorrectMicros());
            ranks[source] = new int[slice.entries().getEntryCount()];
            nextCorrectMicros[source] = new int[slice.entries().getEntryCount()];
        }
        for (int position = run.getEntryCount() - 1; position >= 0; position--) {
            int source = merged.getSourceIndex(position);
            int sourcePosition = merged.getSourcePosition(position);
            nextCorrectMicros[source][sourcePosition] = nextCorrect;
            if (!dropped.get(position)) {
                ranks[source][sourcePosition] = rank--;
                nextCorrect = run.isCorrect(position) ? run.reactionMicros[position] : nextCorrect;
            }
        }
        return IntStream.range(0, slices.size())
                .mapToObj(source ->
                        new RankSlice(slices.get(source).startPosition(), ranks[source], nextCorrectMicros[source]))
                .toList();
    }

    /** Returns the positions whose key occurs earlier. Only keys that share a bucket are boxed into a set. */
    private static BitSet findRepeats(long[] tieKeys) {
        int bucketMask = Integer.highestOneBit(Math.clamp((long) tieKeys.length * BUCKETS_PER_ENTRY, 1, 1 << 28)) - 1;
        BitSet usedBuckets = new BitSet(bucketMask + 1);
        BitSet sharedBuckets = new BitSet(bucketMask + 1);
        for (long tieKey : tieKeys) {
            int bucket = (int) tieKey & bucketMask;
            (usedBuckets.get(bucket) ? sharedBuckets : usedBuckets).set(bucket);
        }
        Set<Long> seenKeys = new HashSet<>();
        BitSet repeats = new BitSet();
        for (int position = 0; position < tieKeys.length; position++) {
            if (sharedBuckets.get((int) tieKeys[position] & bucketMask) && !seenKeys.add(tieKeys[position])) {
                repeats.set(position);
            }
        }
        return repeats;
    }
}
