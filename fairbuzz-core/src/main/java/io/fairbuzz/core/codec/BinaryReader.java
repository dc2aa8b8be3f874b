package io.fairbuzz.core.codec;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reverses {@link BinaryWriter}. Invalid input throws {@link MalformedDataException} before any large allocation. */
public final class BinaryReader {
    private final byte[] bytes;
    private int offset;

    public BinaryReader(byte[] bytes) {
        this(bytes, 0);
    }

    public BinaryReader(byte[] bytes, int offset) {
        this.bytes = bytes;
        this.offset = offset;
    }

    public int getOffset() {
        return offset;
    }

    public boolean hasRemaining() {
        return offset < bytes.length;
    }

    public int readByte() {
        if (!hasRemaining()) {
            throw createError("unexpected end of data");
        }
        return bytes[offset++] & 0xFF;
    }

    public boolean readBoolean() {
        return readByte() != 0;
    }

    public @Nullable Boolean readOptionalBoolean() {
        int value = readByte();
        return value == 2 ? null : Boolean.valueOf(value != 0);
    }

    public long readLong() {
        long zigzag = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            int next = readByte();
            zigzag |= (long) (next & 0x7F) << shift;
            if (next < 0x80) {
                return (zigzag >>> 1) ^ -(zigzag & 1);
            }
        }
        throw createError("varint exceeds 10 bytes");
    }

    public int readInt() {
        long value = readLong();
        if (value != (int) value) {
            throw createError("value=" + value + " exceeds 32 bits");
        }
        return (int) value;
    }

    /** Reads the number of the elements that follow, each of which has at least one byte. */
    public int readLength() {
        return checkLength(readInt());
    }

    /** Skips the marker of {@link BinaryWriter#writeExtensionMarker} if it is next, and returns whether it was. */
    public boolean skipExtensionMarker() {
        int start = offset;
        if (readLong() != BinaryWriter.EXTENSION_MARKER) {
            offset = start;
        }
        return offset > start;
    }

    /** Reads a format version and throws unless it is {@code supportedVersion}. */
    public BinaryReader requireVersion(String formatName, int supportedVersion) {
        int version = readByte();
        if (version != supportedVersion) {
            throw createError(formatName + " has format version " + version + ", but this release reads version "
                    + supportedVersion);
        }
        return this;
    }

    public <E extends Enum<E>> @Nullable E readOptionalEnum(E[] constants) {
        int ordinal = readInt();
        if (ordinal < -1 || ordinal >= constants.length) {
            throw createError("unknown ordinal=" + ordinal + " of "
                    + constants[0].getDeclaringClass().getSimpleName());
        }
        return ordinal < 0 ? null : constants[ordinal];
    }

    public <E extends Enum<E>> E readEnum(E[] constants) {
        return requirePresent(readOptionalEnum(constants));
    }

    public byte[] readBytes() {
        int length = readLength();
        offset += length;
        return Arrays.copyOfRange(bytes, offset - length, offset);
    }

    public @Nullable String readOptionalString() {
        int length = readInt();
        if (length == -1) {
            return null;
        }
        offset += checkLength(length);
        return new String(bytes, offset - length, length, StandardCharsets.UTF_8);
    }

    public String readString() {
        return requirePresent(readOptionalString());
    }

    public String readHex() {
        return HexFormat.of().formatHex(readBytes());
    }

    public <T> @Nullable T readOptional(Function<BinaryReader, T> readValue) {
        return readBoolean() ? readValue.apply(this) : null;
    }

    public <T> List<T> readList(Function<BinaryReader, T> readElement) {
        int count = readLength();
        List<T> elements = new ArrayList<>(count);
        for (int index = 0; index < count; index++) {
            elements.add(readElement.apply(this));
        }
        return elements;
    }

    /** Returns the exception for the type tag that was just read. */
    public MalformedDataException createTagError(Class<?> type) {
        return createError("unknown tag=" + bytes[offset - 1] + " of " + type.getSimpleName());
    }

    private MalformedDataException createError(String message) {
        return new MalformedDataException(message + " (offset " + offset + " of " + bytes.length + " bytes)");
    }

    private int checkLength(int length) {
        if (length < 0 || length > bytes.length - offset) {
            throw createError("length=" + length + " is outside the remaining data");
        }
        return length;
    }

    private <T> T requirePresent(@Nullable T value) {
        if (value == null) {
            throw createError("a required value is null");
        }
        return value;
    }
}
