package io.fairbuzz.simulation;

import io.fairbuzz.core.archive.KeyValueStore;
import io.fairbuzz.core.archive.StoredValue;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A replica's working store. A copy serves as a snapshot. */
record HeapStore(Map<ByteBuffer, byte[]> values) implements KeyValueStore {
    HeapStore copy() {
        return new HeapStore(new HashMap<>(values));
    }

    @Override
    public byte[] get(byte[] key) {
        return values.get(ByteBuffer.wrap(key));
    }

    @Override
    public void put(byte[] key, byte[] value) {
        values.put(ByteBuffer.wrap(key), value);
    }

    @Override
    public List<StoredValue> scan(byte[] afterKey, int minBytes) {
        throw new UnsupportedOperationException("the simulation takes no backups");
    }
}
