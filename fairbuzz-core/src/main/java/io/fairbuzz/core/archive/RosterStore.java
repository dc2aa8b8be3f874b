package io.fairbuzz.core.archive;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Sha256;
import io.fairbuzz.core.model.DisconnectReason;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** The players that each room knows, with or without a seat. One thread writes, and any may read. */
public final class RosterStore {
    private static final int MAX_ERASED_EVICTION_COUNT = 4_096;

    private final KeyValueStore store;
    private final SessionStore sessions;

    /** The latest evictions that erasures have deleted, by the hash of their keys. No file may hold them. Only for the writing thread. */
    private final SequencedMap<ByteBuffer, byte[]> erasedEvictions = new LinkedHashMap<>();

    RosterStore(KeyValueStore store) {
        this.store = store;
        this.sessions = new SessionStore(store);
    }

    public SessionStore getSessions() {
        return sessions;
    }

    public void addInvitation(String roomId, String playerId) {
        if (findEntry(roomId, playerId) == null) {
            putEntry(roomId, new RosterEntry(playerId, false, null));
        }
    }

    public void markJoined(String roomId, String playerId) {
        setJoined(roomId, playerId, true);
    }

    void setJoined(String roomId, String playerId, boolean hasJoined) {
        RosterEntry entry = findEntry(roomId, playerId);
        if (entry == null || entry.hasJoined() != hasJoined) {
            putEntry(roomId, new RosterEntry(playerId, hasJoined, entry == null ? null : entry.banReason()));
        }
    }

    /** A null {@code reason} lifts the ban. */
    public void setBan(String roomId, String playerId, @Nullable String reason) {
        RosterEntry entry = findEntry(roomId, playerId);
        if (entry != null || reason != null) {
            putEntry(roomId, new RosterEntry(playerId, entry != null && entry.hasJoined(), reason));
        }
    }

    /** Keeps the entry of a banned player. */
    public void removePlayer(String roomId, String playerId) {
        if (!isBanned(roomId, playerId)) {
            store.delete(ArchiveKeys.createPlayerKey(roomId, playerId));
            recordRemoval(roomId, playerId);
        }
    }

    /** Keeps a ban, without its reason, and a banned guest's name and device. */
    public void erasePlayer(String roomId, String playerId) {
        if (isBanned(roomId, playerId)) {
            putEntry(roomId, new RosterEntry(playerId, false, PlayerErasure.ERASED_REASON));
            recordRemoval(roomId, playerId);
        } else {
            new GuestStore(store).deleteGuest(roomId, playerId);
        }
        removePlayer(roomId, playerId);
        store.delete(ArchiveKeys.createDepartureKey(roomId, playerId));
        sessions.revokeSessions(roomId, playerId);
        byte[] evictionKey = ArchiveKeys.createEvictionKey(roomId, playerId);
        byte[] eviction = store.get(evictionKey);
        store.delete(evictionKey);
        if (eviction != null) {
            erasedEvictions.putLast(hashKey(evictionKey), eviction);
        }
        if (erasedEvictions.size() > MAX_ERASED_EVICTION_COUNT) {
            erasedEvictions.pollFirstEntry();
        }
    }

    /** Numbers the removal or ban of a player or spectator within the room, and revokes the player's released sessions. */
    public void addEviction(String roomId, String playerId, boolean banned) {
        sessions.revokeSessions(roomId, playerId);
        BinaryWriter writer = new BinaryWriter().writeNumber(readEvictionCount(roomId) + 1);
        store.put(ArchiveKeys.createEvictionCountKey(roomId), writer.toByteArray());
        store.put(
                ArchiveKeys.createEvictionKey(roomId, playerId),
                writer.writeBoolean(banned).toByteArray());
    }

    public long readEvictionCount(String roomId) {
        return Objects.requireNonNullElse(
                store.findValue(ArchiveKeys.createEvictionCountKey(roomId), BinaryReader::readLong), 0L);
    }

    /** Returns the reason of the member's last eviction if that followed the room's first {@code evictionCount}, or null. Only for the writing thread. */
    public @Nullable DisconnectReason findEvictionAfter(String roomId, String playerId, long evictionCount) {
        byte[] key = ArchiveKeys.createEvictionKey(roomId, playerId);
        byte[] eviction = store.get(key);
        if (eviction == null && !erasedEvictions.isEmpty()) {
            eviction = erasedEvictions.get(hashKey(key));
        }
        BinaryReader reader = eviction == null ? null : new BinaryReader(eviction);
        if (reader == null || reader.readLong() <= evictionCount) {
            return null;
        }
        return reader.readBoolean() ? DisconnectReason.BANNED : DisconnectReason.REMOVED;
    }

    /** Returns whether the player has had a seat since their last removal or erasure. */
    public boolean hasJoined(String roomId, String playerId) {
        RosterEntry entry = findEntry(roomId, playerId);
        return entry != null && entry.hasJoined();
    }

    /** Returns whether the player has had a seat, an invitation or a ban since the start of their last erasure. */
    public boolean hasRecordOf(String roomId, String playerId) {
        return findEntry(roomId, playerId) != null
                || store.get(ArchiveKeys.createEvictionKey(roomId, playerId)) != null
                || store.get(ArchiveKeys.createDepartureKey(roomId, playerId)) != null;
    }

    public boolean isBanned(String roomId, String playerId) {
        RosterEntry entry = findEntry(roomId, playerId);
        return entry != null && entry.banReason() != null;
    }

    /** Returns the first {@code limit} entries after {@code afterPlayerId}, which may be empty, in UTF-8 order. */
    public List<RosterEntry> listEntries(String roomId, String afterPlayerId, int limit) {
        KeyRange range = KeyRange.ofPrefix(ArchiveKeys.createPlayerKey(roomId, ""));
        return store.listValues(
                range.startAfter(ArchiveKeys.createPlayerKey(roomId, afterPlayerId)), limit, RosterEntry::read);
    }

    /** Tells a running {@link RosterMerge} that a record cleared a player's join, even if this replica did not know of the join. */
    private void recordRemoval(String roomId, String playerId) {
        if (store.get(ArchiveKeys.createRosterMergeKey()) != null) {
            store.put(ArchiveKeys.createRosterRemovalKey(ArchiveKeys.createPlayerKey(roomId, playerId)), new byte[0]);
        }
    }

    private static ByteBuffer hashKey(byte[] key) {
        return ByteBuffer.wrap(Sha256.createDigest().digest(key));
    }

    private @Nullable RosterEntry findEntry(String roomId, String playerId) {
        return store.findValue(ArchiveKeys.createPlayerKey(roomId, playerId), RosterEntry::read);
    }

    private void putEntry(String roomId, RosterEntry entry) {
        store.put(ArchiveKeys.createPlayerKey(roomId, entry.playerId()), entry.encode());
    }
}
