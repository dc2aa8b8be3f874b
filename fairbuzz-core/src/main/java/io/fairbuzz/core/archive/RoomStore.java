package io.fairbuzz.core.archive;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.model.HostMessage;
import io.fairbuzz.core.model.MediaAnnouncement;
import io.fairbuzz.core.model.RoomIds;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** The headers, idempotency keys, expiries and tombstones of a shard's rooms. One thread writes, and any may read. */
public final class RoomStore {
    private static final byte[] NO_VALUE = new byte[0];

    private final KeyValueStore store;

    RoomStore(KeyValueStore store) {
        this.store = store;
    }

    public void putHeader(String roomId, RoomHeader header) {
        store.put(ArchiveKeys.createRoomKey(roomId), header.encode());
    }

    public @Nullable RoomHeader findHeader(String roomId) {
        return store.findValue(ArchiveKeys.createRoomKey(roomId), RoomHeader::read);
    }

    /** Returns, in order, the headers of the first {@code limit} visible rooms after {@code afterRoomId}, which may be empty. */
    public Map<String, RoomHeader> listHeaders(String afterRoomId, int limit) {
        Map<String, RoomHeader> headers = new LinkedHashMap<>();
        store.scan(ArchiveKeys.ROOMS.startAfter(ArchiveKeys.createRoomKey(afterRoomId)), stored -> {
            String roomId = ArchiveKeys.parseRoomId(stored.key());
            if (RoomIds.isVisible(roomId)) {
                headers.put(roomId, RoomHeader.read(new BinaryReader(stored.value())));
            }
            return headers.size() < limit;
        });
        return headers;
    }

    /** Raises the revision, unless {@code urls} equals the stored list. */
    public void putMedia(String roomId, List<String> urls) {
        MediaAnnouncement previous = readMedia(roomId);
        if (!previous.urls().equals(urls)) {
            store.put(
                    ArchiveKeys.createMediaKey(roomId), new MediaAnnouncement(previous.revision() + 1, urls).encode());
        }
    }

    public MediaAnnouncement readMedia(String roomId) {
        return Objects.requireNonNullElse(
                store.findValue(ArchiveKeys.createMediaKey(roomId), MediaAnnouncement::read), MediaAnnouncement.NONE);
    }

    /** Raises the revision, unless {@code json} equals the stored message. */
    public void putMessage(String roomId, String json) {
        HostMessage previous = readMessage(roomId);
        if (!previous.json().equals(json)) {
            store.put(ArchiveKeys.createMessageKey(roomId), new HostMessage(previous.revision() + 1, json).encode());
        }
    }

    public HostMessage readMessage(String roomId) {
        return Objects.requireNonNullElse(
                store.findValue(ArchiveKeys.createMessageKey(roomId), HostMessage::read), HostMessage.NONE);
    }

    public void putClaim(String keyHash, RoomClaim claim) {
        store.put(ArchiveKeys.createRoomClaimKey(keyHash), claim.encode());
    }

    public @Nullable RoomClaim findClaim(String keyHash) {
        return store.findValue(ArchiveKeys.createRoomClaimKey(keyHash), RoomClaim::read);
    }

    /** Returns, in stored order, the first {@code limit} claims after {@code afterKeyHash}, which may be empty. */
    public SequencedMap<String, RoomClaim> listClaims(String afterKeyHash, int limit) {
        SequencedMap<String, RoomClaim> claims = new LinkedHashMap<>();
        for (StoredValue stored : store.listValues(
                ArchiveKeys.ROOM_CLAIMS.startAfter(ArchiveKeys.createRoomClaimKey(afterKeyHash)), limit)) {
            BinaryReader key = new BinaryReader(stored.key());
            key.readByte();
            claims.put(key.readHex(), RoomClaim.read(new BinaryReader(stored.value())));
        }
        return claims;
    }

    public void putRetentionTick(long tick) {
        store.put(
                ArchiveKeys.createRetentionClockKey(),
                new BinaryWriter().writeNumber(tick).toByteArray());
    }

    public long readRetentionTick() {
        return Objects.requireNonNullElse(
                store.findValue(ArchiveKeys.createRetentionClockKey(), BinaryReader::readLong), 0L);
    }

    public void putExpiry(RoomExpiry expiry) {
        store.put(ArchiveKeys.createExpiryKey(expiry), expiry.encode());
    }

    public void deleteExpiry(RoomExpiry expiry) {
        store.delete(ArchiveKeys.createExpiryKey(expiry));
    }

    /** Returns the {@code limit} earliest expiries. */
    public List<RoomExpiry> listExpiries(int limit) {
        return store.listValues(ArchiveKeys.EXPIRIES, limit, RoomExpiry::read);
    }

    /** Replaces the header with a tombstone. The room's other values stay, never served, until each replica erases them. */
    public void deleteRoom(String roomId, int lastWithheld) {
        store.put(
                ArchiveKeys.createTombstoneKey(roomId),
                lastWithheld == 0
                        ? NO_VALUE
                        : new BinaryWriter().writeNumber(lastWithheld).toByteArray());
        store.put(ArchiveKeys.createPendingErasureKey(roomId), NO_VALUE);
        new GuestStore(store).deleteCode(roomId);
        store.delete(ArchiveKeys.createRoomKey(roomId));
    }

    /** Returns the {@link RoomHeader#lastWithheld} of a deleted room, or 0. A retry of a bulk opening must know of its rulings. */
    public int findLastRevealedQuestion(String roomId) {
        byte[] tombstone = store.get(ArchiveKeys.createTombstoneKey(roomId));
        return tombstone == null || tombstone.length == 0 ? 0 : new BinaryReader(tombstone).readInt();
    }

    public boolean isDeleted(String roomId) {
        return store.get(ArchiveKeys.createTombstoneKey(roomId)) != null;
    }

    /** Returns deleted rooms whose bytes may remain in this replica's files. A snapshot carries the list with those bytes. */
    public List<String> listPendingErasures(int limit) {
        return store.listValues(ArchiveKeys.PENDING_ERASURES, limit).stream()
                .map(stored -> ArchiveKeys.parseRoomId(stored.key()))
                .toList();
    }

    public void markErased(String roomId) {
        store.delete(ArchiveKeys.createPendingErasureKey(roomId));
    }

    /** Returns the keys to delete for {@code roomIds}. */
    public static List<KeyRange> listDataRanges(List<String> roomIds) {
        return roomIds.stream()
                .flatMap(roomId -> ArchiveKeys.createRoomDataRanges(roomId).stream())
                .toList();
    }

    /** Returns the keys whose overwritten values may hold data of any room. */
    public static List<KeyRange> listSharedDataRanges() {
        return List.of(ArchiveKeys.PLAYER_ERASURES, KeyRange.ofPrefix(ArchiveKeys.createLiveStateKey()));
    }
}
