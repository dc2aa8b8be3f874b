package io.fairbuzz.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupFileTest {
    @Test
    void noClusterIsBoundToAFileWithADamagedPage(@TempDir Path directory) throws IOException {
        Path intactFile = Path.of("src/test/resources/release-0.2.0/backup.zip");
        byte[] bytes = Files.readAllBytes(intactFile);
        bytes[200] ^= 1; // In the first page.
        Path damagedFile = Files.write(directory.resolve("damaged.zip"), bytes);

        assertThat(BackupFile.readClusterSettings(intactFile)).containsKey("cluster.backup_id");
        assertThatThrownBy(() -> BackupFile.readClusterSettings(damagedFile)).isInstanceOf(IOException.class);
    }
}
