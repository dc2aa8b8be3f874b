package io.fairbuzz.cli.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.cli.Main;
import io.fairbuzz.cli.launcher.LocalCluster;
import io.fairbuzz.cli.launcher.LocalClusterOptions;
import io.fairbuzz.protocol.host.QuestionBody;
import io.fairbuzz.protocol.host.RoomSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Exchanges data directories and backups with the previous release. */
@Tag("slow")
@Timeout(240)
@EnabledIfEnvironmentVariable(named = "FAIRBUZZ_PREVIOUS_BIN", matches = ".+")
class StoredFormatUpgradeIT {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    private ReleasedLauncher previousRelease;
    private Path clusterDirectory;
    private String clusterOption;
    private Path backup;

    @BeforeEach
    void resolvePaths() {
        previousRelease = new ReleasedLauncher("FAIRBUZZ_PREVIOUS_BIN", directory);
        clusterDirectory = directory.resolve("cluster");
        clusterOption = "--cluster=" + clusterDirectory.resolve("cluster.json");
        backup = directory.resolve("cluster.backup");
    }

    @Test
    void previousReleaseRestoresABackupThatPrecedesTheUpgrade() throws Exception {
        StoredFixture fixture = new StoredFixture("release-0.4.0");
        fixture.extractCluster(clusterDirectory);
        try (var _ = previousRelease.startCluster(clusterDirectory, 1)) {
            assertThat(Main.createCommandLine().execute("backup", clusterOption, "--output=" + backup))
                    .isZero();
        }

        try (var cluster = previousRelease.startCluster(directory.resolve("restored"), 1, "--for-backup=" + backup);
                var client = StoredFixture.connectClient(cluster.getManifest())) {
            previousRelease.runCommand(true, "restore", "--cluster=" + cluster.manifestFile(), "--backup=" + backup);
            fixture.assertRestoredResponses(client);
        }
    }

    @Test
    void previousReleaseRefusesTheFilesOfAnUpgradedCluster() throws Exception {
        StoredFixture fixture = new StoredFixture("release-0.4.0");
        fixture.extractCluster(clusterDirectory);
        try (var cluster = LocalCluster.start(LocalClusterOptions.of(clusterDirectory, 1));
                var client = StoredFixture.connectClient(cluster)) {
            String roomId = client.createRoom(RoomSettings.DEFAULT).join();
            client.openQuestion(roomId, 1, QuestionBody.of("?")).join();
            client.awaitRuling(roomId, 1).join();
            assertThat(Main.createCommandLine().execute("backup", clusterOption, "--output=" + backup))
                    .isZero();
            assertThat(previousRelease.runCommand(
                            false, "backup", clusterOption, "--output=" + directory.resolve("refused.backup")))
                    .contains("a backup page has format version 5");
        }

        assertThat(previousRelease.runCommand(
                        false,
                        "cluster",
                        "start",
                        "--base-port=0",
                        "--data-dir=" + directory.resolve("refused"),
                        "--for-backup=" + backup))
                .contains("has format_version=4");
        Path dataDirectory = clusterDirectory.resolve("n1/data");
        Map<Path, Long> expectedTimes = readModificationTimes(dataDirectory);
        previousRelease.runCommand(false, "cluster", "start", "--base-port=0", "--data-dir=" + clusterDirectory);
        assertThat(readModificationTimes(dataDirectory)).isEqualTo(expectedTimes);
        try (var cluster = LocalCluster.start(LocalClusterOptions.of(clusterDirectory, 1));
                var client = StoredFixture.connectClient(cluster)) {
            assertThat(cluster.getLogFile("n1"))
                    .content()
                    .contains("stored format 5, which needs Fairbuzz 0.5.0 or later");
            fixture.assertSameResponses(client);
        }
    }

    private static Map<Path, Long> readModificationTimes(Path root) throws IOException {
        try (Stream<Path> paths = Files.walk(root)) {
            return paths.collect(
                    Collectors.toMap(path -> path, path -> path.toFile().lastModified()));
        }
    }
}
