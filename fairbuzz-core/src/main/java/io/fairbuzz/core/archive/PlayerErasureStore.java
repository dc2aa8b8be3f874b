package io.fairbuzz.core.archive;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The unfinished erasures of players, and the rooms whose files still hold erased values. One thread writes, and any may read. */
public final class PlayerErasureStore {
    private final KeyValueStore store;

    PlayerErasureStore(KeyValueStore store) {
        this.store = store;
    }

    public void putErasure(PlayerErasure erasure) {
        store.put(ArchiveKeys.createPlayerErasureKey(erasure.roomId(), erasure.playerId()), erasure.encode());
    }

    public @Nullable PlayerErasure findErasure(String roomId, String playerId) {
        return store.findValue(ArchiveKeys.createPlayerErasureKey(roomId, playerId), PlayerErasure::read);
    }

    public List<PlayerErasure> listErasures(int limit) {
        return store.listValues(ArchiveKeys.PLAYER_ERASURES, limit, PlayerErasure::read);
    }

    /** Replaces the erasure with a pending compaction of its room. */
    public void finishErasure(String roomId, String playerId) {
        store.put(
                ArchiveKeys.createPendingCompactionKey(roomId),
                new BinaryWriter().writeNumber(readErasureCount(roomId) + 1).toByteArray());
        store.delete(ArchiveKeys.createPlayerErasureKey(roomId, playerId));
    }

    /** Returns, by room ID, how many finished erasures may have left bytes in this replica's files. A snapshot carries both. */
    public Map<String, Long> listPendingCompactions(int limit) {
        Map<String, Long> erasureCounts = new LinkedHashMap<>();
        for (StoredValue stored : store.listValues(ArchiveKeys.PENDING_COMPACTIONS, limit)) {
            erasureCounts.put(ArchiveKeys.parseRoomId(stored.key()), new BinaryReader(stored.value()).readLong());
        }
        return erasureCounts;
    }

    /** Has no effect if another erasure has finished since {@code erasureCount} was listed. */
    public void markCompacted(String roomId, long erasureCount) {
        if (readErasureCount(roomId) == erasureCount) {
            store.delete(ArchiveKeys.createPendingCompactionKey(roomId));
        }
    }

    /** Reads in the reverse order of the writes of {@link #finishErasure}, so that it cannot miss both values. */
    public boolean hasPendingWork() {
        return !listErasures(1).isEmpty() || !listPendingCompactions(1).isEmpty();
    }

    private long readErasureCount(String roomId) {
        return Objects.requireNonNullElse(
                store.findValue(ArchiveKeys.createPendingCompactionKey(roomId), BinaryReader::readLong), 0L);
    }
}
