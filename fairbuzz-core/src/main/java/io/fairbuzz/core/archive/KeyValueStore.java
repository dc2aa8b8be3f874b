package io.fairbuzz.core.archive;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A replica's store. One thread writes, and any may read. Writes need no durability, because the log repeats them. */
public interface KeyValueStore {
    byte @Nullable [] get(byte[] key);

    void put(byte[] key, byte[] value);

    /** Returns the values after {@code afterKey} in unsigned key order, until they reach {@code minBytes} or run out. */
    List<StoredValue> scan(byte[] afterKey, int minBytes);
}
