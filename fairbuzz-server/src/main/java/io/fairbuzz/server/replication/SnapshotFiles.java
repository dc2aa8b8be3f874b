package io.fairbuzz.server.replication;

import com.alipay.sofa.jraft.entity.LocalFileMetaOutter.LocalFileMeta;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import io.fairbuzz.protocol.files.DurableFiles;
import io.fairbuzz.server.storage.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/**
 * Makes a snapshot's files durable and verifies them. The library fsyncs only its own metadata, and ignores an error
 * when it closes a copied file.
 */
final class SnapshotFiles {
    /** Larger files are checked by size only, so that the cost of a snapshot does not grow with the stored data. */
    private static final long MAX_CHECKSUMMED_BYTES = 1 << 20;

    private SnapshotFiles() {}

    static void addAllFiles(SnapshotWriter writer) throws IOException {
        for (Path file : Directories.listFiles(Path.of(writer.getPath()))) {
            DurableFiles.sync(file);
            writer.addFile(
                    file.getFileName().toString(),
                    LocalFileMeta.newBuilder()
                            .setChecksum(computeChecksum(file))
                            .build());
        }
    }

    static void verifyAllFiles(SnapshotReader reader) throws IOException {
        for (String fileName : reader.listFiles()) {
            Path file = Path.of(reader.getPath(), fileName);
            String expected = ((LocalFileMeta) reader.getFileMeta(fileName)).getChecksum();
            String actual = computeChecksum(file);
            if (!actual.equals(expected)) {
                throw new IOException("snapshot file " + file + " is corrupt: " + actual + ", expected " + expected);
            }
        }
    }

    private static String computeChecksum(Path file) throws IOException {
        long size = Files.size(file);
        if (size > MAX_CHECKSUMMED_BYTES) {
            return "size=" + size;
        }
        CRC32C checksum = new CRC32C();
        checksum.update(Files.readAllBytes(file));
        return "size=" + size + " crc32c=" + checksum.getValue();
    }
}
