package io.fairbuzz.server.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fairbuzz.protocol.cluster.ClusterJson;
import io.fairbuzz.protocol.files.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.zip.CRC32C;

/** A small file that is replaced atomically, and whose last line is the CRC-32C of the content before it. */
public final class ChecksummedFile {
    private static final int TRAILER_BYTES = createTrailer(new byte[0]).length;

    private ChecksummedFile() {}

    public static byte[] readBytes(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        byte[] content = Arrays.copyOf(bytes, Math.max(0, bytes.length - TRAILER_BYTES));
        if (!Arrays.equals(createTrailer(content), Arrays.copyOfRange(bytes, content.length, bytes.length))) {
            throw new IOException(file + " is corrupt: its checksum does not match");
        }
        return content;
    }

    public static void writeBytes(Path file, byte[] content) throws IOException {
        try (var _ = StallWatchdog.INSTANCE.watchOperation("a write", file)) {
            DurableFiles.replaceFile(
                    file,
                    ByteBuffer.allocate(content.length + TRAILER_BYTES)
                            .put(content)
                            .put(createTrailer(content))
                            .array());
        }
    }

    public static <T> T readJson(Path file, Class<T> type) throws IOException {
        return ClusterJson.decodeValue(readBytes(file), type);
    }

    public static void writeJson(Path file, Object value) throws IOException {
        writeBytes(file, ClusterJson.encodeValue(value));
    }

    private static byte[] createTrailer(byte[] content) {
        CRC32C checksum = new CRC32C();
        checksum.update(content);
        return ("\ncrc32c=" + HexFormat.of().toHexDigits((int) checksum.getValue()) + "\n").getBytes(UTF_8);
    }
}
