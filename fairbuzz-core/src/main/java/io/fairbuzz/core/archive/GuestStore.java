package io.fairbuzz.core.archive;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rooms' join codes and guests. No backup holds them, because a restored room takes no players. One thread writes, and any may read. */
public final class GuestStore {
    /** The kinds of value under a room's prefix. The ordinal is part of the key. */
    private enum Kind {
        CODE,
        COUNT,
        GUEST,
        NAME,
        DEVICE,
        RESERVED_ID
    }

    private final KeyValueStore store;

    GuestStore(KeyValueStore store) {
        this.store = store;
    }

    public @Nullable JoinCode findCode(String roomId) {
        return store.findValue(createKey(roomId, Kind.CODE, ""), JoinCode::read);
    }

    public @Nullable String findRoomId(String code) {
        return store.findValue(ArchiveKeys.createJoinCodeKey(code), BinaryReader::readString);
    }

    /** Keeps the text of the room's present code. Returns false if there is none, and another room has {@code requested}'s. */
    public boolean putCode(String roomId, JoinCode requested) {
        JoinCode present = findCode(roomId);
        if (present == null && findRoomId(requested.code()) != null) {
            return false;
        }
        JoinCode code = present == null ? requested : requested.withCode(present.code());
        store.put(createKey(roomId, Kind.CODE, ""), code.encode());
        store.put(ArchiveKeys.createJoinCodeKey(code.code()), encodeText(roomId));
        return true;
    }

    public void deleteCode(String roomId) {
        JoinCode present = findCode(roomId);
        if (present != null) {
            store.delete(ArchiveKeys.createJoinCodeKey(present.code()));
            store.delete(createKey(roomId, Kind.CODE, ""));
        }
    }

    public int readGuestCount(String roomId) {
        return Objects.requireNonNullElse(store.findValue(createKey(roomId, Kind.COUNT, ""), BinaryReader::readInt), 0);
    }

    public @Nullable String findPlayerId(String roomId, String deviceHash) {
        return store.findValue(createKey(roomId, Kind.DEVICE, deviceHash), BinaryReader::readString);
    }

    /** Refuses {@code playerId} to all later guests. */
    public void reservePlayerId(String roomId, String playerId) {
        store.put(createKey(roomId, Kind.RESERVED_ID, playerId), new byte[0]);
    }

    /** Returns false if the ID of {@code guest} is reserved, or another guest has that ID, one of its name keys or its device. */
    public boolean addGuest(String roomId, Guest guest) {
        List<byte[]> uniqueKeys = listUniqueKeys(roomId, guest);
        byte[] guestKey = createKey(roomId, Kind.GUEST, guest.playerId());
        if (store.get(guestKey) != null
                || store.get(createKey(roomId, Kind.RESERVED_ID, guest.playerId())) != null
                || uniqueKeys.stream().anyMatch(key -> store.get(key) != null)) {
            return false;
        }
        store.put(guestKey, guest.encode());
        uniqueKeys.forEach(key -> store.put(key, encodeText(guest.playerId())));
        addToGuestCount(roomId, 1);
        return true;
    }

    void deleteGuest(String roomId, String playerId) {
        byte[] guestKey = createKey(roomId, Kind.GUEST, playerId);
        Guest guest = store.findValue(guestKey, Guest::read);
        if (guest != null) {
            listUniqueKeys(roomId, guest).forEach(store::delete);
            store.delete(guestKey);
            addToGuestCount(roomId, -1);
        }
    }

    private void addToGuestCount(String roomId, int increment) {
        store.put(
                createKey(roomId, Kind.COUNT, ""),
                new BinaryWriter()
                        .writeNumber(readGuestCount(roomId) + increment)
                        .toByteArray());
    }

    private static List<byte[]> listUniqueKeys(String roomId, Guest guest) {
        return Stream.concat(
                        Stream.of(createKey(roomId, Kind.DEVICE, guest.deviceHash())),
                        guest.nameKeys().stream().map(nameKey -> createKey(roomId, Kind.NAME, nameKey)))
                .toList();
    }

    @SuppressWarnings("EnumOrdinal") // The ordinal is stored.
    private static byte[] createKey(String roomId, Kind kind, String name) {
        return ArchiveKeys.createGuestDataKey(roomId, kind.ordinal(), name);
    }

    private static byte[] encodeText(String text) {
        return new BinaryWriter().writeString(text).toByteArray();
    }
}
