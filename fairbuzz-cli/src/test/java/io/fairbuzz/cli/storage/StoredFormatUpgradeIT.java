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
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Exchanges data directories and backups with releases 0.4.0 and 0.5.0. */
@Tag("slow")
@Timeout(240)
@EnabledIfEnvironmentVariable(named = "FAIRBUZZ_PREVIOUS_BIN", matches = ".+")
@EnabledIfEnvironmentVariable(named = "FAIRBUZZ_0_5_BIN", matches = ".+")
class StoredFormatUpgradeIT {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    private Path clusterDirectory;
    private String clusterOption;
    private Path backup;

    @BeforeEach
    void resolvePaths() {
        clusterDirectory = directory.resolve("cluster");
        clusterOption = "--cluster=" + clusterDirectory.resolve("cluster.json");
        backup = directory.resolve("cluster.backup");
    }

    @ParameterizedTest
    @CsvSource({"FAIRBUZZ_PREVIOUS_BIN, release-0.4.0", "FAIRBUZZ_0_5_BIN, release-0.5.0"})
    void previousReleaseRestoresABackupThatPrecedesTheUpgrade(String launcherVariable, String fixtureName)
            throws Exception {
        var previousRelease = new ReleasedLauncher(launcherVariable, directory);
        StoredFixture fixture = new StoredFixture(fixtureName);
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

    @ParameterizedTest
    @CsvSource({"FAIRBUZZ_PREVIOUS_BIN, release-0.4.0", "FAIRBUZZ_0_5_BIN, release-0.5.0"})
    void previousReleaseRefusesTheFilesOfAnUpgradedCluster(String launcherVariable, String fixtureName)
            throws Exception {
        var previousRelease = new ReleasedLauncher(launcherVariable, directory);
        StoredFixture fixture = new StoredFixture(fixtureName);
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
                    .contains("a backup page has format version 6");
        }

        assertThat(previousRelease.runCommand(
                        false,
                        "cluster",
                        "start",
                        "--base-port=0",
                        "--data-dir=" + directory.resolve("refused"),
                        "--for-backup=" + backup))
                .contains("has format_version=5");
        Path dataDirectory = clusterDirectory.resolve("n1/data");
        Map<Path, Long> expectedTimes = readModificationTimes(dataDirectory);
        previousRelease.runCommand(false, "cluster", "start", "--base-port=0", "--data-dir=" + clusterDirectory);
        assertThat(readModificationTimes(dataDirectory)).isEqualTo(expectedTimes);
        try (var cluster = LocalCluster.start(LocalClusterOptions.of(clusterDirectory, 1));
                var client = StoredFixture.connectClient(cluster)) {
            assertThat(cluster.getLogFile("n1"))
                    .content()
                    .contains("stored format 6, which needs Fairbuzz 0.6.0 or later");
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
