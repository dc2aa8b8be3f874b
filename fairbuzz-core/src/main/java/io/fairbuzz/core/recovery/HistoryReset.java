package io.fairbuzz.core.recovery;

import java.util.List;

/**
 * An operator's recovery of a group that had lost a quorum of its disks. Committed entries after {@code basePosition}
 * may exist that the group no longer has.
 *
 * @param basePosition the end of the best surviving log
 * @param commitIndex the last index to apply, which is known to be committed. Release 0.4.0 could store that of {@code basePosition} instead
 * @param term exceeds every term of the earlier history, and no term of the new one
 * @param survivors the nodes that elect the first leader of the new history
 */
public record HistoryReset(LogPosition basePosition, long commitIndex, long term, List<String> survivors) {
    /**
     * Returns whether the lost quorum may have committed another entry at {@code entryIndex}. Such an entry stays in the log, and no
     * replica applies it.
     */
    public boolean skipsEntry(long entryTerm, long entryIndex) {
        return entryTerm < term && entryIndex > commitIndex;
    }

    /** Returns whether a log that ends at {@code position} may hold a committed entry that the new history lacks or skips. */
    public boolean discardsEntriesOf(LogPosition position, long knownCommitIndex) {
        return position.term() < term && (position.compareTo(basePosition) > 0 || knownCommitIndex > commitIndex);
    }
}
