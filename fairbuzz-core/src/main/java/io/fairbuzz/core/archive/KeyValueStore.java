package io.fairbuzz.core.archive;

import io.fairbuzz.core.codec.BinaryReader;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A replica's store. One thread writes, and any may read. Writes need no durability, because the log repeats them. */
public interface KeyValueStore {
    byte @Nullable [] get(byte[] key);

    void put(byte[] key, byte[] value);

    void delete(byte[] key);

    /** Passes the values in {@code range} to {@code visitor} in key order, until it returns false. It must not write. */
    void scan(KeyRange range, Predicate<StoredValue> visitor);

    /** Returns the first {@code limit} values in {@code range}. Requires {@code limit > 0}. */
    default List<StoredValue> listValues(KeyRange range, int limit) {
        List<StoredValue> values = new ArrayList<>();
        scan(range, value -> values.add(value) && values.size() < limit);
        return values;
    }

    default <T> List<T> listValues(KeyRange range, int limit, Function<BinaryReader, T> readValue) {
        return listValues(range, limit).stream()
                .map(stored -> readValue.apply(new BinaryReader(stored.value())))
                .toList();
    }

    default <T> @Nullable T findValue(byte[] key, Function<BinaryReader, T> readValue) {
        byte[] bytes = get(key);
        return bytes == null ? null : readValue.apply(new BinaryReader(bytes));
    }
}
