package io.fairbuzz.core.primary.delivery;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the heap that one primary's rooms use for values that they can read again from the archive. It evicts the
 * least recently used values, but never the last.
 */
public final class DeliveryCache {
    /** The heap of an ID in a list. */
    static final long LISTED_ID_BYTES = 120;

    private static final long ENTRY_BYTES = 128;

    private final LongSupplier limitBytes;
    private final SequencedSet<Entry<?>> entries = new LinkedHashSet<>();
    private long usedBytes;

    public DeliveryCache(LongSupplier limitBytes) {
        this.limitBytes = limitBytes;
    }

    <T> Entry<T> createEntry(ToLongFunction<T> estimateBytes) {
        return new Entry<>(estimateBytes);
    }

    /** Holds at most one value. */
    final class Entry<T> {
        private final ToLongFunction<T> estimateBytes;
        private @Nullable T value;
        private long valueBytes;

        private Entry(ToLongFunction<T> estimateBytes) {
            this.estimateBytes = estimateBytes;
        }

        @Nullable
        T findValue() {
            if (value != null) {
                entries.addLast(this);
            }
            return value;
        }

        T putValue(T newValue) {
            clearValue();
            value = newValue;
            valueBytes = ENTRY_BYTES + estimateBytes.applyAsLong(newValue);
            usedBytes += valueBytes;
            entries.addLast(this);
            while (entries.size() > 1 && usedBytes > limitBytes.getAsLong()) {
                entries.getFirst().clearValue();
            }
            return newValue;
        }

        void clearValue() {
            if (entries.remove(this)) {
                usedBytes -= valueBytes;
                value = null;
            }
        }
    }
}
