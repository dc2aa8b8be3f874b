package io.fairbuzz.server.gateway;

import java.nio.ByteBuffer;

/** The header of a WebSocket frame (RFC 6455, section 5.2). */
final class FrameHeader {
    static final int CONTINUATION = 0x0;
    static final int TEXT = 0x1;
    static final int CLOSE = 0x8;
    static final int PING = 0x9;
    static final int PONG = 0xA;

    static final int LENGTH_16_BIT = 126;
    static final int LENGTH_64_BIT = 127;
    static final int MAX_UNMASKED_BYTES = 10;

    private static final int FINAL_FRAGMENT_BIT = 0x80;

    private FrameHeader() {}

    /** Appends the header of an unmasked, final frame. */
    static void appendHeader(int opcode, int payloadBytes, ByteBuffer output) {
        output.put((byte) (FINAL_FRAGMENT_BIT | opcode));
        if (payloadBytes < LENGTH_16_BIT) {
            output.put((byte) payloadBytes);
        } else if (payloadBytes <= 0xFFFF) {
            output.put((byte) LENGTH_16_BIT).putShort((short) payloadBytes);
        } else {
            output.put((byte) LENGTH_64_BIT).putLong(payloadBytes);
        }
    }

    static int readUnsignedShort(byte[] bytes, int offset) {
        return ((bytes[offset] & 0xFF) << 8) | (bytes[offset + 1] & 0xFF);
    }
}
