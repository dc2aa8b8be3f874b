package floor;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Arrays;

/** A growable byte array. Text is ISO-8859-1, so that UTF-8 bytes pass through unchanged. */
final class Bytes {
    byte[] data;
    int length;

    Bytes(int capacity) {
        data = new byte[capacity];
    }

    static byte[] encodeText(String text) {
        return text.getBytes(ISO_8859_1);
    }

    void reserveCapacity(int count) {
        if (length + count > data.length) data = Arrays.copyOf(data, 2 * (length + count));
    }

    Bytes appendRange(byte[] source, int offset, int count) {
        reserveCapacity(count);
        System.arraycopy(source, offset, data, length, count);
        length += count;
        return this;
    }

    Bytes appendBytes(byte[] source) {
        return appendRange(source, 0, source.length);
    }

    Bytes appendText(String text) {
        return appendBytes(encodeText(text));
    }

    Bytes appendByte(int value) {
        reserveCapacity(1);
        data[length++] = (byte) value;
        return this;
    }

    /** {@code value} must not be negative. */
    Bytes appendDecimal(long value) {
        reserveCapacity(20);
        int digitCount = countDigits(value);
        for (int index = length + digitCount - 1; index >= length; index--) {
            long quotient = value / 10;
            data[index] = (byte) ('0' + (value - 10 * quotient));
            value = quotient;
        }
        length += digitCount;
        return this;
    }

    static int countDigits(long value) {
        int digitCount = 1;
        for (long limit = 10; digitCount < 18 && value >= limit; limit *= 10) digitCount++;
        return digitCount;
    }

    Bytes appendInt(int value) {
        reserveCapacity(4);
        putInt(length, value);
        length += 4;
        return this;
    }

    Bytes appendLong(long value) {
        return appendInt((int) (value >>> 32)).appendInt((int) value);
    }

    void putInt(int offset, int value) {
        data[offset] = (byte) (value >>> 24);
        data[offset + 1] = (byte) (value >>> 16);
        data[offset + 2] = (byte) (value >>> 8);
        data[offset + 3] = (byte) value;
    }

    Bytes appendFrameHeader(int payloadLength) {
        if (payloadLength > 0xffff)
            throw new IllegalStateException("payloadLength=" + payloadLength + " exceeds 65535");
        appendByte(0x81);
        return payloadLength < 126
                ? appendByte(payloadLength)
                : appendByte(126).appendByte(payloadLength >> 8).appendByte(payloadLength);
    }

    Bytes appendFrame(Bytes payload) {
        return appendFrameHeader(payload.length).appendRange(payload.data, 0, payload.length);
    }

    Bytes clearContent() {
        length = 0;
        return this;
    }

    void removePrefix(int count) {
        length -= count;
        if (length > 0) System.arraycopy(data, count, data, 0, length);
    }

    byte[] copyContent() {
        return Arrays.copyOf(data, length);
    }
}
