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
            assertThat(lock.getFormat()).isOne();
            lock.raiseFormat(2);
        }
        assertThat(directory.resolve("node-id")).content().contains("needs Fairbuzz 0.2.0");

        assertThatThrownBy(() -> DataDirectoryLock.lockDirectory(directory, "n2"))
                .hasMessageContainingAll("node.id=\"n2\"", "belongs to node n1");
        try (DataDirectoryLock lock = DataDirectoryLock.lockDirectory(directory, "n1")) {
            assertThat(lock.getFormat()).isEqualTo(2);
            lock.raiseFormat(3);
            lock.raiseFormat(2);
        }
        assertThat(directory.resolve("node-id"))
                .hasContent("n1 in stored format 3, which needs Fairbuzz 0.3.0 or later");
        Files.writeString(directory.resolve("node-id"), "n1 in stored format 9, which needs Fairbuzz 0.9.0 or later");
        assertThatThrownBy(() -> DataDirectoryLock.lockDirectory(directory, "n1"))
                .hasMessageContaining("needs Fairbuzz 0.9.0");
    }
}
