package io.fairbuzz.core.archive;

import java.util.Arrays;

/** The keys from {@code start}, inclusive, to {@code end}, exclusive, in unsigned order. Neither array may be modified. */
@SuppressWarnings("ArrayRecordComponent")
public record KeyRange(byte[] start, byte[] end) {
    /** Returns the keys that start with {@code prefix}, whose last byte must not be 0xFF. */
    public static KeyRange ofPrefix(byte... prefix) {
        byte[] end = prefix.clone();
        end[end.length - 1]++;
        return new KeyRange(prefix, end);
    }

    /** Returns the part of this range after {@code key}. */
    public KeyRange startAfter(byte[] key) {
        byte[] successor = Arrays.copyOf(key, key.length + 1);
        if (Arrays.compareUnsigned(successor, start) <= 0) {
            return this;
        }
        return new KeyRange(Arrays.compareUnsigned(successor, end) < 0 ? successor : end, end);
    }

    public boolean contains(byte[] key) {
        return Arrays.compareUnsigned(start, key) <= 0 && Arrays.compareUnsigned(key, end) < 0;
    }
}
