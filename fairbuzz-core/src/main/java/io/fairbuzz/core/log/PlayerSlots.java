package io.fairbuzz.core.log;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Assigns each participant of a question a slot. A seat's slot is its index; other players follow. Seats take no object
 * each, which the garbage collector would have to copy while a large question is open. Slots are only added.
 */
final class PlayerSlots {
    /** Users may choose IDs that collide, so a seat with more collisions goes to {@link #otherSlots}. */
    private static final int MAX_PROBE_COUNT = 16;

    private final List<Seat> seats;

    /** An open-addressing table, at most half full. An entry has the slot plus 1 in {@link #slotMask}, and hash bits above it. */
    private final int[] table;

    private final int slotMask;
    private final int hashShift;
    private final Map<String, Integer> otherSlots = new HashMap<>();
    private int slotCount;

    PlayerSlots(List<Seat> seats) {
        this.seats = seats;
        this.hashShift = Integer.numberOfLeadingZeros(2 * seats.size() + 1);
        this.table = new int[1 << (Integer.SIZE - hashShift)];
        this.slotMask = table.length - 1;
    }

    /** Call for each seat in order. A repeated call does nothing. */
    void addSeat(int slot) {
        if (slot < slotCount) {
            return;
        }
        String playerId = seats.get(slot).playerId();
        int tableIndex = findTableIndex(playerId);
        if (tableIndex < 0) {
            addPlayer(playerId);
        } else {
            table[tableIndex] = computeTag(playerId) | ++slotCount;
        }
    }

    /** Returns the new slot of a player who has none. */
    int addPlayer(String playerId) {
        otherSlots.put(playerId, slotCount);
        return slotCount++;
    }

    /** Returns -1 if the player has no slot. */
    int findSlot(String playerId) {
        int tableIndex = findTableIndex(playerId);
        return tableIndex < 0 || table[tableIndex] == 0
                ? otherSlots.getOrDefault(playerId, -1)
                : getSlot(table[tableIndex]);
    }

    /** Returns the index of the player's entry or of the empty one that it would take, or -1 after too many collisions. */
    private int findTableIndex(String playerId) {
        int firstIndex = computeHash(playerId) >>> hashShift;
        int tag = computeTag(playerId);
        for (int probe = 0; probe < MAX_PROBE_COUNT; probe++) {
            int index = (firstIndex + probe) & slotMask;
            int entry = table[index];
            if (entry == 0
                    || ((entry & ~slotMask) == tag
                            && seats.get(getSlot(entry)).playerId().equals(playerId))) {
                return index;
            }
        }
        return -1;
    }

    private int getSlot(int entry) {
        return (entry & slotMask) - 1;
    }

    /** Returns the hash bits that do not select an index. Comparing them saves loading the seats of other players. */
    private int computeTag(String playerId) {
        return computeHash(playerId) << (Integer.SIZE - hashShift);
    }

    private static int computeHash(String playerId) {
        return playerId.hashCode() * 0x9E3779B9;
    }
}
