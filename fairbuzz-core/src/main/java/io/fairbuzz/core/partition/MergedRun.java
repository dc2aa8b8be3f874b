package io.fairbuzz.core.partition;

import java.util.BitSet;
import java.util.List;

/** The merge of several source runs, with the origin of each entry. Of equal keys, that of the earlier source comes first. Immutable. */
public final class MergedRun {
    private final SortedRun run;
    private final int[] sourceIndexes;
    private final int[] sourcePositions;

    /** By source index and position in that source. */
    private final int[][] mergedPositions;

    private MergedRun(SortedRun[] sources) {
        int entryCount = 0;
        mergedPositions = new int[sources.length][];
        for (int source = 0; source < sources.length; source++) {
            mergedPositions[source] = new int[sources[source].getEntryCount()];
            entryCount += sources[source].getEntryCount();
        }
        run = new SortedRun(new int[entryCount], new long[entryCount], new BitSet(entryCount));
        sourceIndexes = new int[entryCount];
        sourcePositions = new int[entryCount];
        LoserTree tree = new LoserTree(sources);
        for (int position = 0; position < entryCount; position++) {
            int source = tree.getWinner();
            int sourcePosition = tree.removeWinner();
            sourceIndexes[position] = source;
            sourcePositions[position] = sourcePosition;
            mergedPositions[source][sourcePosition] = position;
            run.reactionMicros[position] = sources[source].reactionMicros[sourcePosition];
            run.tieKeys[position] = sources[source].tieKeys[sourcePosition];
            if (sources[source].isCorrect(sourcePosition)) {
                run.correct.set(position);
            }
        }
    }

    public static MergedRun mergeRuns(List<SortedRun> sources) {
        return new MergedRun(sources.toArray(SortedRun[]::new));
    }

    public SortedRun getRun() {
        return run;
    }

    /** Returns the index, among the sources, of the run that holds the entry at {@code position}. */
    public int getSourceIndex(int position) {
        return sourceIndexes[position];
    }

    public int getSourcePosition(int position) {
        return sourcePositions[position];
    }

    public int getMergedPosition(int sourceIndex, int sourcePosition) {
        return mergedPositions[sourceIndex][sourcePosition];
    }
}
