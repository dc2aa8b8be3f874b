package io.fairbuzz.server;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataDirectoryLockTest {
    @Test
    void onlyTheFirstNodeIdMayReopenADirectory(@TempDir Path directory) throws IOException {
        DataDirectoryLock.lockDirectory(directory, "n1").close();

        assertThatThrownBy(() -> DataDirectoryLock.lockDirectory(directory, "n2"))
                .hasMessageContainingAll("node.id=\"n2\"", "belongs to node n1");
        DataDirectoryLock.lockDirectory(directory, "n1").close();
    }
}
