package io.fairbuzz.core.partition;

/**
 * Yields the entries of several runs in order, with one comparison for each level of the tree (Knuth, The Art of Computer
 * Programming, volume 3, section 5.4.1). A {@code PriorityQueue} needs two, each through a comparator that C1 does not inline.
 */
final class LoserTree {
    private static final long EXHAUSTED = Long.MAX_VALUE;

    private final SortedRun[] sources;
    private final int[] nextPositions;

    /** By source: the reaction time and the upper half of the tie key of its next entry, or {@link #EXHAUSTED}. */
    private final long[] prefixes;

    /** Element 0 is the winning source. The leaf of source {@code s} is node {@code sources.length + s}. */
    private final int[] losers;

    LoserTree(SortedRun[] sources) {
        this.sources = sources;
        nextPositions = new int[sources.length];
        prefixes = new long[sources.length];
        losers = new int[sources.length];
        int[] winners = new int[2 * sources.length];
        for (int source = 0; source < sources.length; source++) {
            prefixes[source] = computePrefix(sources[source], 0);
            winners[sources.length + source] = source;
        }
        for (int node = sources.length - 1; node > 0; node--) {
            int left = winners[2 * node];
            int right = winners[2 * node + 1];
            boolean leftWins =
                    prefixes[left] < prefixes[right] || (prefixes[left] == prefixes[right] && winsTie(left, right));
            winners[node] = leftWins ? left : right;
            losers[node] = leftWins ? right : left;
            losers[0] = winners[node];
        }
    }

    /** Returns the index of the source with the lowest next entry. */
    int getWinner() {
        return losers[0];
    }

    /** Consumes the winner's next entry, and returns its position in that source. */
    int removeWinner() {
        int winner = losers[0];
        int position = nextPositions[winner]++;
        long prefix = computePrefix(sources[winner], position + 1);
        prefixes[winner] = prefix;
        for (int node = (sources.length + winner) >>> 1; node > 0; node >>>= 1) {
            int opponent = losers[node];
            long opponentPrefix = prefixes[opponent];
            if (opponentPrefix < prefix || (opponentPrefix == prefix && winsTie(opponent, winner))) {
                losers[node] = winner;
                winner = opponent;
                prefix = opponentPrefix;
            }
        }
        losers[0] = winner;
        return position;
    }

    /** Requires that both sources have equal prefixes. */
    private boolean winsTie(int source, int opponent) {
        int order = prefixes[source] == EXHAUSTED
                ? 0
                : Long.compareUnsigned(
                        sources[source].tieKeys[nextPositions[source]],
                        sources[opponent].tieKeys[nextPositions[opponent]]);
        return order == 0 ? source < opponent : order < 0;
    }

    private static long computePrefix(SortedRun run, int position) {
        return position < run.reactionMicros.length
                ? (long) run.reactionMicros[position] << Integer.SIZE | run.tieKeys[position] >>> Integer.SIZE
                : EXHAUSTED;
    }
}
