package io.fairbuzz.simulation;

import io.fairbuzz.core.archive.MemoryStore;
import io.fairbuzz.core.recovery.LogPosition;
import java.util.ArrayList;
import java.util.List;

/** A replica's term, vote, snapshot and log. Appended entries are durable after an fsync, all else at once. */
final class RaftDisk {
    /** All replicas share one instance of each entry. A leader's first entry has no data. */
    static final class Entry {
        final LogPosition position;
        final byte[] data;

        Entry(LogPosition position, byte[] data) {
            this.position = position;
            this.data = data;
        }
    }

    record Snapshot(LogPosition position, MemoryStore store) {}

    long term;
    String votedFor;

    /** Whether this disk has lost data that its replica has not yet restored and fsynced. */
    boolean rolledBack;

    private final List<Entry> entries = new ArrayList<>();
    private Snapshot snapshot = new Snapshot(LogPosition.EMPTY, new MemoryStore());
    private long syncedIndex;

    /** Returns the durable state and a random prefix of the unsynced entries. */
    RaftDisk copyAfterCrash(Simulator simulator) {
        RaftDisk copy = new RaftDisk();
        copy.term = term;
        copy.votedFor = votedFor;
        copy.rolledBack = rolledBack;
        copy.snapshot = snapshot;
        copy.syncedIndex = syncedIndex;
        copy.entries.addAll(
                listEntries(getSnapshotIndex(), simulator.random.nextLong(syncedIndex, getLastIndex() + 1)));
        return copy;
    }

    Snapshot getSnapshot() {
        return snapshot;
    }

    long getSnapshotIndex() {
        return snapshot.position().index();
    }

    long getSyncedIndex() {
        return syncedIndex;
    }

    long getLastIndex() {
        return getSnapshotIndex() + entries.size();
    }

    LogPosition getLastPosition() {
        return getPosition(getLastIndex());
    }

    LogPosition getPosition(long index) {
        return index == getSnapshotIndex()
                ? snapshot.position()
                : listEntries(index - 1, index).getFirst().position;
    }

    /** A position before the snapshot is committed, so Raft assumes that it matches. */
    boolean containsPosition(LogPosition position) {
        return position.index() < getSnapshotIndex()
                || (position.index() <= getLastIndex()
                        && getPosition(position.index()).equals(position));
    }

    /** Returns a view of the entries after {@code afterIndex}, up to and including {@code lastIndex}. */
    List<Entry> listEntries(long afterIndex, long lastIndex) {
        return entries.subList((int) (afterIndex - getSnapshotIndex()), (int) (lastIndex - getSnapshotIndex()));
    }

    /** Replaces the entries from the index of {@code entry} on, unless the log contains it. */
    void writeEntry(Entry entry) {
        if (!containsPosition(entry.position)) {
            listEntries(entry.position.index() - 1, getLastIndex()).clear();
            syncedIndex = Math.min(syncedIndex, getLastIndex());
            entries.add(entry);
        }
    }

    void markSynced(LogPosition position) {
        if (position.index() > syncedIndex && containsPosition(position)) {

            syncedIndex = position.index();
        }
    }

    /** Truncates the log up to the snapshot, or discards all of it if it conflicts with the snapshot. */
    void saveSnapshot(Snapshot newSnapshot) {
        long index = newSnapshot.position().index();
        if (index > getSnapshotIndex()) {
            listEntries(getSnapshotIndex(), containsPosition(newSnapshot.position()) ? index : getLastIndex())
                    .clear();
            snapshot = newSnapshot;
            syncedIndex = Math.clamp(syncedIndex, index, getLastIndex());
        }
    }
}
