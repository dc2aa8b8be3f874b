package io.fairbuzz.core.log;

import io.fairbuzz.core.codec.Sha256;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** Feeds big-endian values to SHA-256. A string is its 32-bit UTF-8 length, or -1 for null, and its bytes. */
final class DigestWriter {
    /** Exceeds the longest ID or choice. */
    private static final int BUFFER_BYTES = 4096;

    private final MessageDigest digest = Sha256.createDigest();
    private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);

    DigestWriter writeByte(int value) {
        reserveBytes(1).put((byte) value);
        return this;
    }

    DigestWriter writeInt(int value) {
        reserveBytes(Integer.BYTES).putInt(value);
        return this;
    }

    DigestWriter writeLong(long value) {
        reserveBytes(Long.BYTES).putLong(value);
        return this;
    }

    DigestWriter writeString(@Nullable String value) {
        if (value == null) {
            return writeInt(-1);
        }
        byte[] bytes = value.getBytes(StandardCharsets.UTF_8);
        reserveBytes(Integer.BYTES + bytes.length).putInt(bytes.length).put(bytes);
        return this;
    }

    String finishHex() {
        digest.update(buffer.flip());
        return HexFormat.of().formatHex(digest.digest());
    }

    private ByteBuffer reserveBytes(int count) {
        if (buffer.remaining() < count) {
            digest.update(buffer.flip());
            buffer.clear();
        }
        return buffer;
    }
}
