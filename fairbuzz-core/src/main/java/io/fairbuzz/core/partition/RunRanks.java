package io.fairbuzz.core.partition;

import java.util.BitSet;

/** Collects the {@link RankSlice}s of one run. They may arrive in any order, repeat and overlap. */
public final class RunRanks {
    private final int[] ranks;
    private final int[] nextCorrectMicros;
    private final BitSet coveredPositions = new BitSet();

    public RunRanks(int entryCount) {
        ranks = new int[entryCount];
        nextCorrectMicros = new int[entryCount];
    }

    /** Requires that {@code slice} ends within the run. */
    public void addSlice(RankSlice slice) {
        for (int position = slice.getStartPosition(); position < slice.getEndPosition(); position++) {
            ranks[position] = slice.getRank(position);
            nextCorrectMicros[position] = slice.getNextCorrectMicros(position);
        }
        coveredPositions.set(slice.getStartPosition(), slice.getEndPosition());
    }

    public boolean isComplete() {
        return coveredPositions.nextClearBit(0) == ranks.length;
    }

    /** See {@link RankSlice#getRank}. */
    public int getRank(int position) {
        return ranks[position];
    }

    /** See {@link RankSlice#getNextCorrectMicros}. */
    public int getNextCorrectMicros(int position) {
        return nextCorrectMicros[position];
    }
}
