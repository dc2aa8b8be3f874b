package io.fairbuzz.server.replication.storage;

import com.alipay.sofa.jraft.entity.LocalFileMetaOutter.LocalFileMeta;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import io.fairbuzz.protocol.files.DurableFiles;
import io.fairbuzz.server.storage.Directories;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.jspecify.annotations.Nullable;

/**
 * Makes a snapshot's files durable and verifies them. The library fsyncs only its own metadata, and ignores an error
 * when it closes a copied file.
 */
public final class SnapshotFiles {
    /**
     * A larger file is verified only before it is sent, so that a start does not take longer as data grows. It is a table
     * of the store, which checks each block that it reads.
     */
    private static final long MAX_SMALL_FILE_BYTES = 1 << 20;

    private SnapshotFiles() {}

    /** A hard link to a file of the {@code previous} snapshot keeps its checksum, so each file is read once. */
    public static void addAllFiles(SnapshotWriter writer, @Nullable SnapshotReader previous) throws IOException {
        for (Path file : Directories.listFiles(Path.of(writer.getPath()))) {
            DurableFiles.sync(file);
            String fileName = file.getFileName().toString();
            String checksum = previous != null
                            && previous.listFiles().contains(fileName)
                            && Files.isSameFile(file, Path.of(previous.getPath(), fileName))
                    ? getChecksum(previous, fileName)
                    : computeChecksum(file);
            writer.addFile(
                    fileName, LocalFileMeta.newBuilder().setChecksum(checksum).build());
        }
    }

    public static void verifySizesAndSmallFiles(SnapshotReader reader) throws IOException {
        for (String fileName : reader.listFiles()) {
            verifyFile(reader, fileName, MAX_SMALL_FILE_BYTES);
        }
    }

    public static void verifyFile(SnapshotReader reader, String fileName) throws IOException {
        verifyFile(reader, fileName, Long.MAX_VALUE);
    }

    private static void verifyFile(SnapshotReader reader, String fileName, long maxReadBytes) throws IOException {
        Path file = Path.of(reader.getPath(), fileName);
        String expected = getChecksum(reader, fileName);
        String size = "size=" + Files.size(file);
        // Stored format 1 has only the size of a large file.
        boolean intact = expected.equals(size)
                || (Files.size(file) > maxReadBytes
                        ? expected.startsWith(size + " ")
                        : expected.equals(computeChecksum(file)));
        if (!intact) {
            throw new IOException("snapshot file " + file + " is corrupt: expected " + expected);
        }
    }

    private static String getChecksum(SnapshotReader reader, String fileName) {
        return ((LocalFileMeta) reader.getFileMeta(fileName)).getChecksum();
    }

    private static String computeChecksum(Path file) throws IOException {
        try (CheckedInputStream input = new CheckedInputStream(Files.newInputStream(file), new CRC32C())) {
            long size = input.transferTo(OutputStream.nullOutputStream());
            return "size=" + size + " crc32c=" + input.getChecksum().getValue();
        }
    }
}
