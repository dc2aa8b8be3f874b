package io.fairbuzz.cli.backup;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.zip.Deflater;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** Compresses the contents of an archive, which also gives them a checksum. */
final class Gzip {
    private static final int BUFFER_BYTES = 64 * 1024;

    private static final class FastOutputStream extends GZIPOutputStream {
        FastOutputStream(OutputStream output) throws IOException {
            super(output, BUFFER_BYTES);
            def.setLevel(Deflater.BEST_SPEED);
        }
    }

    static final class CorruptObjectException extends IOException {
        private static final long serialVersionUID = 1L;

        CorruptObjectException(String objectName, IOException cause) {
            super("the object " + objectName + " is corrupt: " + cause.getMessage(), cause);
        }
    }

    private Gzip() {}

    static byte[] compressBytes(byte[] content) throws IOException {
        ByteArrayOutputStream compressed = new ByteArrayOutputStream();
        try (OutputStream output = new FastOutputStream(compressed)) {
            output.write(content);
        }
        return compressed.toByteArray();
    }

    static byte[] decompressBytes(byte[] compressed, String objectName) throws IOException {
        try (InputStream input = new GZIPInputStream(new ByteArrayInputStream(compressed), BUFFER_BYTES)) {
            return input.readAllBytes();
        } catch (IOException exception) {
            throw new CorruptObjectException(objectName, exception);
        }
    }
}
