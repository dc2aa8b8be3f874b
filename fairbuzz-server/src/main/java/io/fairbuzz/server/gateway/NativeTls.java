package io.fairbuzz.server.gateway;

import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.internal.tcnative.SSL;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import javax.net.ssl.SSLException;

/**
 * Encrypts and decrypts the records of an established connection in the native library. The engine's
 * own methods need twice the native calls. Call it on the engine's event loop, which is the only thread that frees it.
 */
final class NativeTls {
    /** The result of {@link #readRecord} after the peer's {@code close_notify}. */
    static final int END_OF_STREAM = -1;

    static final int MAX_PLAINTEXT_BYTES = 16 * 1024;

    private static final VarHandle SSL_POINTER;
    private static final VarHandle BIO_POINTER;

    static {
        try {
            Class<?> engineClass = ReferenceCountedOpenSslEngine.class;
            MethodHandles.Lookup lookup = MethodHandles.privateLookupIn(engineClass, MethodHandles.lookup());
            SSL_POINTER = lookup.findVarHandle(engineClass, "ssl", long.class);
            BIO_POINTER = lookup.findVarHandle(engineClass, "networkBIO", long.class);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this class requires the OpenSSL engine of Netty 4.2", e);
        }
    }

    private NativeTls() {}

    /** Encrypts 1 to {@link #MAX_PLAINTEXT_BYTES} into a buffer of {@link DirectSocket#RECORD_BUFFER_BYTES}, and returns the record's length. */
    static int writeRecord(
            ReferenceCountedOpenSslEngine engine, long plaintextAddress, int byteCount, long recordAddress)
            throws SSLException {
        long bio = requireOpen((long) BIO_POINTER.get(engine));
        SSL.bioSetByteBuffer(bio, recordAddress, DirectSocket.RECORD_BUFFER_BYTES, true);
        int writtenCount = SSL.writeToSSL((long) SSL_POINTER.get(engine), plaintextAddress, byteCount);
        int recordBytes = DirectSocket.RECORD_BUFFER_BYTES - SSL.bioLengthByteBuffer(bio);
        SSL.bioClearByteBuffer(bio);
        if (writtenCount != byteCount) {
            throw createError();
        }
        return recordBytes;
    }

    /**
     * Consumes the received bytes up to the end of the next application record, and returns the length of its plaintext in
     * {@link InputBuffers#decrypted}. Returns 0 if they end before that; the library keeps the incomplete record.
     */
    static int readRecord(ReferenceCountedOpenSslEngine engine, InputBuffers buffers) throws SSLException {
        long bio = requireOpen((long) BIO_POINTER.get(engine));
        long ssl = (long) SSL_POINTER.get(engine);
        SSL.bioSetByteBuffer(
                bio, buffers.receivedAddress + buffers.received.position(), buffers.received.remaining(), false);
        int result = SSL.readFromSSL(ssl, buffers.decryptedAddress, buffers.decrypted.capacity());
        int error = result > 0 ? SSL.SSL_ERROR_NONE : SSL.getError(ssl, result);
        buffers.received.position(buffers.received.limit() - SSL.bioLengthByteBuffer(bio));
        SSL.bioClearByteBuffer(bio);
        if (result > 0 || error == SSL.SSL_ERROR_WANT_READ) {
            return Math.max(0, result);
        }
        if (error == SSL.SSL_ERROR_ZERO_RETURN) {
            return END_OF_STREAM;
        }
        throw createError();
    }

    /** The engine sets both pointers to 0 when it frees them. */
    private static long requireOpen(long pointer) throws SSLException {
        if (pointer == 0) {
            throw new SSLException("the TLS engine is closed");
        }
        return pointer;
    }

    /** Empties the thread's error queue, which the next connection would otherwise take for its own. */
    private static SSLException createError() {
        SSLException error = new SSLException(SSL.getLastError());
        SSL.clearError();
        return error;
    }
}
