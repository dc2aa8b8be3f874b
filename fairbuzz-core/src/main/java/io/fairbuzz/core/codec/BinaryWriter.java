package io.fairbuzz.core.codec;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Collection;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** A growable buffer for the binary format of log entries, stored records and node messages. */
public final class BinaryWriter {
    static final long EXTENSION_MARKER = -1;

    /** A value that can append its binary form to a writer. */
    public interface Writable {
        void write(BinaryWriter writer);
    }

    private byte[] bytes;
    private int size;

    public BinaryWriter() {
        this(64);
    }

    public BinaryWriter(int initialCapacity) {
        bytes = new byte[initialCapacity];
    }

    public BinaryWriter writeByte(int value) {
        ensureCapacity(1);
        bytes[size++] = (byte) value;
        return this;
    }

    public BinaryWriter writeBoolean(boolean value) {
        return writeByte(value ? 1 : 0);
    }

    public BinaryWriter writeOptionalBoolean(@Nullable Boolean value) {
        return value == null ? writeByte(2) : writeBoolean(value);
    }

    /** Writes a zigzag varint: 1 byte for -64 to 63, 3 bytes up to about one million. */
    public BinaryWriter writeNumber(long value) {
        ensureCapacity(10);
        long remaining = (value << 1) ^ (value >> 63);
        while ((remaining & ~0x7FL) != 0) {
            bytes[size++] = (byte) (remaining | 0x80);
            remaining >>>= 7;
        }
        bytes[size++] = (byte) remaining;
        return this;
    }

    /** Writes the ordinal, so the constants of an encoded enum may only be appended to. */
    @SuppressWarnings("EnumOrdinal")
    public BinaryWriter writeEnum(@Nullable Enum<?> value) {
        return writeNumber(value == null ? -1 : value.ordinal());
    }

    /** Announces fields that an earlier format lacks. Valid only where that format has a number that is never negative. */
    public BinaryWriter writeExtensionMarker() {
        return writeNumber(EXTENSION_MARKER);
    }

    public BinaryWriter writeBytes(byte[] value) {
        return writeNumber(value.length).appendBytes(value);
    }

    /** Writes {@code value} without its length. */
    public BinaryWriter appendBytes(byte[] value) {
        ensureCapacity(value.length);
        System.arraycopy(value, 0, bytes, size, value.length);
        size += value.length;
        return this;
    }

    public BinaryWriter writeString(@Nullable String value) {
        return value == null ? writeNumber(-1) : writeBytes(value.getBytes(StandardCharsets.UTF_8));
    }

    public BinaryWriter writeHex(String value) {
        return writeBytes(HexFormat.of().parseHex(value));
    }

    public BinaryWriter writeStrings(Collection<String> values) {
        writeNumber(values.size());
        values.forEach(this::writeString);
        return this;
    }

    public BinaryWriter writeValue(Writable value) {
        value.write(this);
        return this;
    }

    public BinaryWriter writeOptional(@Nullable Writable value) {
        return value == null ? writeBoolean(false) : writeBoolean(true).writeValue(value);
    }

    public BinaryWriter writeList(Collection<? extends Writable> values) {
        writeNumber(values.size());
        for (Writable value : values) {
            value.write(this);
        }
        return this;
    }

    public BinaryWriter copyPrefix(int byteCount) {
        return new BinaryWriter(byteCount).appendBytes(Arrays.copyOf(bytes, byteCount));
    }

    public void updateDigest(MessageDigest digest, int startOffset, int endOffset) {
        digest.update(bytes, startOffset, endOffset - startOffset);
    }

    public int getSize() {
        return size;
    }

    public byte[] toByteArray() {
        return Arrays.copyOf(bytes, size);
    }

    private void ensureCapacity(int extraBytes) {
        // The rare branch has its own method, so that the compiler inlines this one.
        if (size + extraBytes > bytes.length) {
            growBuffer(extraBytes);
        }
    }

    private void growBuffer(int extraBytes) {
        bytes = Arrays.copyOf(bytes, Math.max(size + extraBytes, 2 * bytes.length));
    }
}
