package io.fairbuzz.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotTablesTest {
    @Test
    void aTableIsObsoleteOnceTheStoreHasDeletedIt(@TempDir Path directory) throws IOException {
        Path table = directory.resolve("1.sst");
        try (var file = new RandomAccessFile(table.toFile(), "rw")) {
            file.setLength(40 << 20);
        }
        Path snapshot = Files.createDirectory(directory.resolve("snapshot"));
        Files.createLink(snapshot.resolve("1.sst"), table);
        assertThat(SnapshotTables.hasExcessObsoleteBytes(snapshot)).isFalse();

        Files.delete(table);

        assertThat(SnapshotTables.hasExcessObsoleteBytes(snapshot)).isTrue();
    }
}
