package io.fairbuzz.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataDirectoryLockTest {
    @Test
    void onlyTheFirstNodeIdMayReopenADirectory(@TempDir Path directory) throws IOException {
        Files.writeString(directory.resolve("node-id"), "n1\n");
        try (DataDirectoryLock lock = DataDirectoryLock.lockDirectory(directory, "n1")) {
            assertThat(lock.hasCurrentFormat()).isFalse();
            lock.recordCurrentFormat();
        }
        assertThat(directory.resolve("node-id")).content().contains("needs Fairbuzz 0.2.0");

        assertThatThrownBy(() -> DataDirectoryLock.lockDirectory(directory, "n2"))
                .hasMessageContainingAll("node.id=\"n2\"", "belongs to node n1");
        try (DataDirectoryLock lock = DataDirectoryLock.lockDirectory(directory, "n1")) {
            assertThat(lock.hasCurrentFormat()).isTrue();
        }
    }
}
