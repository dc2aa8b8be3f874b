package io.fairbuzz.core.log;

import java.util.AbstractCollection;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Values by player ID, in insertion order. With 100,000 entries, a {@code LinkedHashMap} takes over 10 ms to resize or
 * to list, because it misses the cache for each. Here {@link #toArray} copies an array, and a resize affects one segment.
 */
public final class PlayerMap<V> extends AbstractCollection<V> {
    private static final int SEGMENT_BITS = 6;
    private static final int SEGMENT_COUNT = 1 << SEGMENT_BITS;
    private static final int MAX_UNSEGMENTED_SIZE = 2048;

    /** An entry's index in {@link #values} and {@link #slots}. */
    private static final class Slot {
        int index;
    }

    private List<Map<String, Slot>> segments = List.of(new HashMap<>());
    /** Null for a removed entry. */
    private List<@Nullable V> values = new ArrayList<>();

    private List<Slot> slots = new ArrayList<>();
    private int size;

    public @Nullable V get(String playerId) {
        Slot slot = getSegment(playerId).get(playerId);
        return slot == null ? null : values.get(slot.index);
    }

    /** Replacing a value keeps its position. */
    public void put(String playerId, V value) {
        Slot slot = getSegment(playerId).get(playerId);
        if (slot != null) {
            values.set(slot.index, value);
            return;
        }
        slot = new Slot();
        appendEntry(slot, value);
        getSegment(playerId).put(playerId, slot);
        if (++size > MAX_UNSEGMENTED_SIZE && segments.size() == 1) {
            Map<String, Slot> slotsByPlayer = segments.getFirst();
            // Load factors from 0.5 to 1 keep the segments from resizing together.
            segments = IntStream.range(0, SEGMENT_COUNT)
                    .<Map<String, Slot>>mapToObj(index -> new HashMap<>(16, 0.5f + 0.5f * index / SEGMENT_COUNT))
                    .toList();
            slotsByPlayer.forEach((key, moved) -> getSegment(key).put(key, moved));
        }
    }

    /** Returns the removed value. */
    public @Nullable V removePlayer(String playerId) {
        Slot slot = getSegment(playerId).remove(playerId);
        if (slot == null) {
            return null;
        }
        V removed = values.get(slot.index);
        values.set(slot.index, null);
        if (--size < values.size() / 2) {
            compactEntries();
        }
        return removed;
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    public Iterator<V> iterator() {
        return new Iterator<>() {
            private int index;

            @Override
            public boolean hasNext() {
                while (index < values.size() && values.get(index) == null) {
                    index++;
                }
                return index < values.size();
            }

            @Override
            public V next() {
                if (!hasNext()) {
                    throw new NoSuchElementException();
                }
                return Objects.requireNonNull(values.get(index++));
            }
        };
    }

    @Override
    public Object[] toArray() {
        return size == values.size() ? values.toArray() : super.toArray();
    }

    private Map<String, Slot> getSegment(String playerId) {
        // A HashMap uses the low bits of the hash code, so the segment must depend on others.
        return segments.get(
                segments.size() == 1 ? 0 : (playerId.hashCode() * 0x9E3779B9) >>> (Integer.SIZE - SEGMENT_BITS));
    }

    private void appendEntry(Slot slot, V value) {
        slot.index = values.size();
        slots.add(slot);
        values.add(value);
    }

    private void compactEntries() {
        List<@Nullable V> oldValues = values;
        List<Slot> oldSlots = slots;
        values = new ArrayList<>(size);
        slots = new ArrayList<>(size);
        for (int index = 0; index < oldValues.size(); index++) {
            V value = oldValues.get(index);
            if (value != null) {
                appendEntry(oldSlots.get(index), value);
            }
        }
    }
}
