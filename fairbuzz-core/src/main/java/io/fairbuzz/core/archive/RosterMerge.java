package io.fairbuzz.core.archive;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes the rosters of a shard's replicas equal, once. Release 0.1.0 stored no roster, so after an upgrade a replica knows of a player
 * only if the join follows its own snapshot. Each replica logs its joined players in pages, and all adopt the union. From the first
 * page to the last, removals are recorded, so that a page which was read before a removal does not undo it. One thread writes, and any may read.
 */
public final class RosterMerge {
    private static final int MAX_PAGE_BYTES = 16 * 1024;

    private final KeyValueStore store;
    private final RoomStore rooms;
    private final RosterStore roster;

    RosterMerge(KeyValueStore store, RoomStore rooms, RosterStore roster) {
        this.store = store;
        this.rooms = rooms;
        this.roster = roster;
    }

    /** Also true if the rosters are equal because of a {@link RosterMigration}, or because release 0.3.0 or later imported them. */
    public boolean isFinished() {
        RestoreProgress restore = new RestoreStore(store, rooms).findProgress();
        return new RosterMigration(store, rooms, roster).isFinished()
                || (restore != null && !restore.backupId().equals(RestorePage.UNRECORDED_BACKUP_ID));
    }

    /**
     * Returns the next page of the replica on {@code nodeId}, or null while the merge only awaits others.
     *
     * @param afterKey the key of the last entry that this replica has logged; empty before the first
     */
    public @Nullable RosterPage readNextPage(byte[] afterKey, String nodeId, List<String> replicaNodeIds) {
        List<String> finishedNodeIds = findFinishedNodeIds();
        if (finishedNodeIds == null || finishedNodeIds.containsAll(replicaNodeIds)) {
            // Starts the merge, or ends it after the replacement of a replica.
            return new RosterPage(List.of(), null, replicaNodeIds);
        }
        if (finishedNodeIds.contains(nodeId)) {
            return null;
        }
        List<StoredValue> entries = new BackupTransfer(store, rooms)
                .readValues(
                        ArchiveKeys.PLAYERS.startAfter(afterKey),
                        MAX_PAGE_BYTES,
                        stored -> readEntry(stored).hasJoined() ? stored : null);
        return new RosterPage(entries, entries.isEmpty() ? nodeId : null, replicaNodeIds);
    }

    /** Returns {@code page} without the entries that can have no effect. The primary logs no others, because they may name an erased player. */
    public RosterPage omitStaleEntries(RosterPage page) {
        return new RosterPage(
                findFinishedNodeIds() == null
                        ? List.of()
                        : page.entries().stream()
                                .filter(stored -> store.get(ArchiveKeys.createRosterRemovalKey(stored.key())) == null
                                        && !rooms.isDeleted(ArchiveKeys.parseRoomId(stored.key())))
                                .toList(),
                page.finishedNodeId(),
                page.replicaNodeIds());
    }

    /** Returns false if the merge had finished. */
    public boolean applyPage(RosterPage page) {
        if (isFinished()) {
            return false;
        }
        for (StoredValue stored : omitStaleEntries(page).entries()) {
            roster.markJoined(
                    ArchiveKeys.parseRoomId(stored.key()), readEntry(stored).playerId());
        }
        List<String> finishedNodeIds = Stream.concat(
                        Objects.requireNonNullElse(findFinishedNodeIds(), List.<String>of()).stream(),
                        Stream.ofNullable(page.finishedNodeId()))
                .distinct()
                .toList();
        if (finishedNodeIds.containsAll(page.replicaNodeIds())) {
            store.put(ArchiveKeys.createRosterMigrationKey(), ArchiveKeys.PLAYERS.end());
            store.listValues(ArchiveKeys.ROSTER_MERGE_STATE, Integer.MAX_VALUE)
                    .forEach(stored -> store.delete(stored.key()));
        } else {
            store.put(
                    ArchiveKeys.createRosterMergeKey(),
                    new BinaryWriter().writeStrings(finishedNodeIds).toByteArray());
        }
        return true;
    }

    /** Returns null unless the merge is running. */
    private @Nullable List<String> findFinishedNodeIds() {
        return store.findValue(ArchiveKeys.createRosterMergeKey(), reader -> reader.readList(BinaryReader::readString));
    }

    private static RosterEntry readEntry(StoredValue stored) {
        return RosterEntry.read(new BinaryReader(stored.value()));
    }
}
