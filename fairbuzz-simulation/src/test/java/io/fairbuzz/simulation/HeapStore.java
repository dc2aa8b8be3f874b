package io.fairbuzz.simulation;

import io.fairbuzz.core.archive.KeyRange;
import io.fairbuzz.core.archive.KeyValueStore;
import io.fairbuzz.core.archive.StoredValue;
import java.util.Arrays;
import java.util.TreeMap;
import java.util.function.Predicate;

/** A replica's working store. A copy serves as a snapshot. */
record HeapStore(TreeMap<byte[], byte[]> values) implements KeyValueStore {
    HeapStore() {
        this(new TreeMap<>(Arrays::compareUnsigned));
    }

    HeapStore copy() {
        return new HeapStore(new TreeMap<>(values));
    }

    @Override
    public byte[] get(byte[] key) {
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
