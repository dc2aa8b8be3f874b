package io.fairbuzz.core.partition;

import java.util.ArrayList;
import java.util.List;

/** Cuts the keys of many runs into ranges of similar size, from a regular sample of each run. */
public final class RangePlanner {
    /** A range exceeds its planned size by at most this many entries for each run, unless keys are equal. */
    static final int SAMPLE_INTERVAL = 128;

    private RangePlanner() {}

    /** Returns every {@link #SAMPLE_INTERVAL}th entry of {@code run}. */
    public static SortedRun createSample(SortedRun run) {
        SortedRun.Builder sample = new SortedRun.Builder((run.getEntryCount() + SAMPLE_INTERVAL / 2) / SAMPLE_INTERVAL);
        for (int position = SAMPLE_INTERVAL / 2 - 1; position < run.getEntryCount(); position += SAMPLE_INTERVAL) {
            sample.addEntry(run.reactionMicros[position], run.tieKeys[position], false);
        }
        return sample.build();
    }

    /** Returns at least one range. Together they cover all keys, each with up to about {@code rangeEntryCount} entries. */
    public static List<SortKeyRange> planRanges(List<SortedRun> samples, int rangeEntryCount) {
        SortedRun merged = MergedRun.mergeRuns(samples).getRun();
        int rangeCount = Math.ceilDiv(merged.getEntryCount(), Math.max(1, rangeEntryCount / SAMPLE_INTERVAL));
        List<SortKeyRange> ranges = new ArrayList<>();
        SortKey start = SortKey.MIN;
        for (long index = 1; index < rangeCount; index++) {
            SortKey end = merged.getKey((int) (index * merged.getEntryCount() / rangeCount));
            if (start.compareTo(end) < 0) {
                ranges.add(new SortKeyRange(start, end));
                start = end;
            }
        }
        ranges.add(new SortKeyRange(start, SortKey.MAX));
        return ranges;
    }
}
