package io.fairbuzz.core.archive;

import java.util.Arrays;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A store on the heap, for simulations. */
public final class MemoryStore implements KeyValueStore {
    private final TreeMap<byte[], byte[]> values = new TreeMap<>(Arrays::compareUnsigned);

    public MemoryStore copy() {
        var copy = new MemoryStore();
        copy.values.putAll(values);
        return copy;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        return values.get(key);
    }

    @Override
    public void put(byte[] key, byte[] value) {
        values.put(key, value);
    }

    @Override
    public void delete(byte[] key) {
        values.remove(key);
    }

    @Override
    public void scan(KeyRange range, Predicate<StoredValue> visitor) {
        for (var entry : values.subMap(range.start(), range.end()).entrySet()) {
            if (!visitor.test(new StoredValue(entry.getKey(), entry.getValue()))) {
                return;
            }
        }
    }
}
