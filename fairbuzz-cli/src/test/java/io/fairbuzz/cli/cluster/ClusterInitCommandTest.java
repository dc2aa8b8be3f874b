package io.fairbuzz.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.cli.Main;
import io.fairbuzz.server.auth.KeyFile;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterInitCommandTest {
    @Test
    void aClusterForABackupKeepsTheGivenClientKeys(@TempDir Path directory) throws IOException {
        KeyFile expectedKeys = KeyFile.generate();
        expectedKeys.write(directory.resolve("saved-keys.json"));

        assertThat(Main.createCommandLine()
                        .execute(
                                "cluster",
                                "init",
                                "--output=" + directory,
                                "--seeds=a@127.0.0.1:1,b@127.0.0.1:2,c@127.0.0.1:3",
                                "--for-backup=src/test/resources/release-0.2.0/backup.zip",
                                "--client-keys=" + directory.resolve("saved-keys.json")))
                .isZero();
        assertThat(KeyFile.read(directory.resolve("keys/client-keys.json"))).isEqualTo(expectedKeys);
    }
}
