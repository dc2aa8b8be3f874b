package io.fairbuzz.core.recovery;

/**
 * An operator's recovery of a group that had lost a quorum of its disks. Committed entries after {@code basePosition}
 * may exist that the group no longer has.
 *
 * @param basePosition the end of the best surviving log
 * @param term exceeds every term of the earlier history, and no term of the new one
 */
public record HistoryReset(LogPosition basePosition, long term) {}
