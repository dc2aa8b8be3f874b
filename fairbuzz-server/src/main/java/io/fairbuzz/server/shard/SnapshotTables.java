package io.fairbuzz.server.shard;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** A snapshot links the store's table files, and so keeps those on disk that a later compaction has replaced. */
final class SnapshotTables {
    private static final long MIN_OBSOLETE_BYTES = 32L << 20;
    private static final int MAX_OBSOLETE_PERCENT = 20;

    private SnapshotTables() {}

    /** Returns whether a new snapshot would free a significant part of {@code snapshot}. */
    static boolean hasExcessObsoleteBytes(Path snapshot) throws IOException {
        long totalBytes = 0;
        long obsoleteBytes = 0;
        try (DirectoryStream<Path> tables = Files.newDirectoryStream(snapshot, "*.sst")) {
            for (Path table : tables) {
                long byteCount = Files.size(table);
                totalBytes += byteCount;
                if ((int) Files.getAttribute(table, "unix:nlink") == 1) {
                    obsoleteBytes += byteCount;
                }
            }
        } catch (NoSuchFileException alreadyReplaced) {
            return false;
        }
        return obsoleteBytes > Math.max(MIN_OBSOLETE_BYTES, totalBytes * MAX_OBSOLETE_PERCENT / 100);
    }
}
