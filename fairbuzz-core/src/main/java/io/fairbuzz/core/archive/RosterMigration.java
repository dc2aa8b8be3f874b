package io.fairbuzz.core.archive;

import io.fairbuzz.core.codec.BinaryReader;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Derives roster entries from the data of release 0.1.0, which stored none, and applies the pages with which release 0.3.0 made
 * each replica adopt its primary's roster. This release logs a {@link RosterMerge} instead.
 */
public final class RosterMigration {
    private static final int MAX_PAGE_BYTES = 16 * 1024;

    private final KeyValueStore store;
    private final RoomStore rooms;
    private final RosterStore roster;

    RosterMigration(KeyValueStore store, RoomStore rooms, RosterStore roster) {
        this.store = store;
        this.rooms = rooms;
        this.roster = roster;
    }

    /** Adds the players whom a store of format 1 knows only from their departure. */
    public void addDepartedPlayers() {
        List<StoredValue> page = readValues(ArchiveKeys.DEPARTURES, MAX_PAGE_BYTES);
        while (!page.isEmpty()) {
            page.forEach(stored -> roster.markJoined(
                    ArchiveKeys.parseRoomId(stored.key()), ArchiveKeys.parseDepartedPlayerId(stored.key())));
            page = readValues(ArchiveKeys.DEPARTURES.startAfter(page.getLast().key()), MAX_PAGE_BYTES);
        }
    }

    /** Returns the roster entry that a value of format 1 implies, or null unless it is a departure. */
    public static @Nullable StoredValue convertDeparture(StoredValue stored) {
        if (!ArchiveKeys.DEPARTURES.contains(stored.key())) {
            return null;
        }
        String playerId = ArchiveKeys.parseDepartedPlayerId(stored.key());
        return new StoredValue(
                ArchiveKeys.createPlayerKey(ArchiveKeys.parseRoomId(stored.key()), playerId),
                new RosterEntry(playerId, true, null).encode());
    }

    boolean isFinished() {
        return Arrays.equals(readRemainingRange().start(), ArchiveKeys.PLAYERS.end());
    }

    /** Keeps the bans, invitations and seats that were committed since {@code page} was read. {@code hasSeat} takes a room ID and a player ID. */
    public void applyPage(List<StoredValue> page, BiPredicate<String, String> hasSeat) {
        KeyRange remaining = readRemainingRange();
        KeyRange range = page.isEmpty()
                ? remaining
                : new KeyRange(
                        remaining.start(),
                        remaining.startAfter(page.getLast().key()).start());
        Map<byte[], RosterEntry> entries = new TreeMap<>(Arrays::compareUnsigned);
        for (StoredValue local : readValues(range, Integer.MAX_VALUE)) {
            RosterEntry entry = RosterEntry.read(new BinaryReader(local.value()));
            if (entry.hasJoined()) {
                entries.put(local.key(), entry);
            }
        }
        for (StoredValue stored : page) {
            String roomId = ArchiveKeys.parseRoomId(stored.key());
            RosterEntry entry = RosterEntry.read(new BinaryReader(stored.value()));
            boolean hasJoinedLocally = entries.remove(stored.key()) != null;
            if (entry.hasJoined() != hasJoinedLocally && range.contains(stored.key()) && !rooms.isDeleted(roomId)) {
                roster.setJoined(roomId, entry.playerId(), entry.hasJoined() || hasSeat.test(roomId, entry.playerId()));
            }
        }
        // The primary does not know these players.
        entries.forEach((key, entry) -> {
            String roomId = ArchiveKeys.parseRoomId(key);
            if (!hasSeat.test(roomId, entry.playerId())) {
                roster.setJoined(roomId, entry.playerId(), false);
                roster.removePlayer(roomId, entry.playerId());
            }
        });
        store.put(ArchiveKeys.createRosterMigrationKey(), range.end());
    }

    private KeyRange readRemainingRange() {
        byte[] start = store.get(ArchiveKeys.createRosterMigrationKey());
        return start == null ? ArchiveKeys.PLAYERS : new KeyRange(start, ArchiveKeys.PLAYERS.end());
    }

    private List<StoredValue> readValues(KeyRange range, int maxBytes) {
        return new BackupTransfer(store, rooms).readValues(range, maxBytes, stored -> stored);
    }
}
