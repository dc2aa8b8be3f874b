package io.fairbuzz.server.gateway;

import io.netty.buffer.ByteBuf;

/** Inspects the first TLS record of a connection (RFC 8446, section 4.1.2). The TLS engine validates it later. */
final class ClientHello {
    private static final int HANDSHAKE_RECORD_TYPE = 22;
    private static final int RECORD_HEADER_BYTES = 5;

    /** The handshake header, {@code legacy_version} and {@code random}. */
    private static final int FIXED_FIELD_BYTES = 4 + 2 + 32;

    private static final int SESSION_TICKET_EXTENSION = 35;
    private static final int PRE_SHARED_KEY_EXTENSION = 41;

    private ClientHello() {}

    /** Returns whether {@code input} is the start of a handshake record whose end has not arrived. */
    static boolean isIncomplete(ByteBuf input) {
        int start = input.readerIndex();
        return input.readableBytes() < RECORD_HEADER_BYTES
                || (input.getByte(start) == HANDSHAKE_RECORD_TYPE
                        && input.readableBytes() < RECORD_HEADER_BYTES + input.getUnsignedShort(start + 3));
    }

    /** Returns whether the client offers a session ticket, valid or not. Returns false for a malformed record. */
    static boolean hasSessionTicket(ByteBuf input) {
        ByteBuf fields = input.slice();
        try {
            fields.skipBytes(RECORD_HEADER_BYTES + FIXED_FIELD_BYTES);
            fields.skipBytes(fields.readUnsignedByte()); // legacy_session_id
            fields.skipBytes(fields.readUnsignedShort()); // cipher_suites
            fields.skipBytes(fields.readUnsignedByte()); // legacy_compression_methods
            ByteBuf extensions = fields.readSlice(fields.readUnsignedShort());
            while (extensions.isReadable()) {
                int type = extensions.readUnsignedShort();
                int length = extensions.readUnsignedShort();
                extensions.skipBytes(length);
                if (length > 0 && (type == SESSION_TICKET_EXTENSION || type == PRE_SHARED_KEY_EXTENSION)) {
                    return true;
                }
            }
            return false;
        } catch (IndexOutOfBoundsException _) {
            return false;
        }
    }
}
