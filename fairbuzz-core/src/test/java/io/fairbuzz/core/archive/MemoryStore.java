package io.fairbuzz.core.archive;

import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;

public final class MemoryStore implements KeyValueStore {
    private final TreeMap<byte[], byte[]> values = new TreeMap<>(Arrays::compareUnsigned);

    public MemoryStore copy() {
        var copy = new MemoryStore();
        copy.values.putAll(values);
        return copy;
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
    public List<StoredValue> scan(byte[] afterKey, int minBytes) {
        return values.tailMap(afterKey, false).entrySet().stream()
                .map(entry -> new StoredValue(entry.getKey(), entry.getValue()))
                .toList();
    }
}
