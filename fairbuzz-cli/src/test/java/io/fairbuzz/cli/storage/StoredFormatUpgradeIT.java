package io.fairbuzz.cli.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.cli.Main;
import io.fairbuzz.cli.launcher.LocalCluster;
import io.fairbuzz.cli.launcher.LocalClusterOptions;
import io.fairbuzz.loadtest.faults.Polling;
import io.fairbuzz.protocol.host.FeedEvent;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Exchanges data directories and backups with release 0.2.0, whose launcher .ci/run passes in {@code FAIRBUZZ_PREVIOUS_BIN}. */
@Tag("slow")
@Timeout(240)
@EnabledIfEnvironmentVariable(named = "FAIRBUZZ_PREVIOUS_BIN", matches = ".+")
class StoredFormatUpgradeIT {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void takesOverARestoredClusterAndThePreviousReleaseThenRefusesItsFiles() throws Exception {
        StoredFixture fixture = new StoredFixture("release-0.2.0");
        Path oldBackup = fixture.getFile("backup.zip");
        Path clusterDirectory = directory.resolve("cluster");
        String clusterOption = "--cluster=" + clusterDirectory.resolve("cluster.json");
        Path compatibleBackup = directory.resolve("compatible.backup");
        // Shard 3 stays empty, like one without rooms in its backup.
        LocalCluster.initializeDirectory(
                clusterDirectory, 1, Map.of("cluster.read_only_shards", "0,1,2,3", "cluster.first_shard_id", "100"));
        Process launcher = startPreviousRelease(
                "launcher",
                "cluster",
                "start",
                "--nodes=1",
                "--base-port=0",
                "--data-dir=" + clusterDirectory,
                "--set=node.warm_up_ms=0");
        try {
            Polling.waitUntil(
                    () -> Files.exists(clusterDirectory.resolve("cluster.json")),
                    "cluster.json",
                    Duration.ofSeconds(90));
            runPreviousRelease(true, "restore", clusterOption, "--backup=" + oldBackup);
            assertThat(Main.createCommandLine().execute("backup", clusterOption, "--output=" + compatibleBackup))
                    .isZero();

        } finally {
            launcher.destroy();
            launcher.waitFor();
        }

        try (var zip = new ZipFile(compatibleBackup.toFile())) {
            assertThat(zip.getInputStream(zip.getEntry("backup.json")))
                    .asString(UTF_8)
                    .contains("\"format_version\":1");
            assertThat(zip.getInputStream(zip.getEntry("shard-0/0")).read())
                    .as("the page's version")
                    .isEqualTo(2);
        }

        Path newBackup = directory.resolve("new.backup");
        try (var cluster = LocalCluster.start(LocalClusterOptions.of(clusterDirectory, 1));
                var client = StoredFixture.connectClient(cluster)) {
            String roomId = fixture.listRoomIds().getFirst();
            client.closeRoom(roomId).join();
            assertThat(client.listFeedPartitions().join())
                    .flatMap(partition -> client.readFeedEvents(partition, null, 0, 10_000)
                            .join()
                            .events())
                    .filteredOn(FeedEvent::judgementsMayBeMissing)
                    .map(FeedEvent::roomId)
                    .containsExactly(roomId);
            assertThat(Main.createCommandLine().execute("backup", clusterOption, "--output=" + newBackup))
                    .isZero();
            assertThat(runPreviousRelease(
                            false, "backup", clusterOption, "--output=" + directory.resolve("refused.backup")))
                    .contains("release 0.3.0 or later");
        }

        assertThat(runPreviousRelease(
                        false,
                        "cluster",
                        "start",
                        "--base-port=0",
                        "--data-dir=" + directory.resolve("refused"),
                        "--for-backup=" + newBackup))
                .contains("has format_version=3");
        Path dataDirectory = clusterDirectory.resolve("n1/data");
        Map<Path, Long> expectedTimes = readModificationTimes(dataDirectory);
        runPreviousRelease(false, "cluster", "start", "--base-port=0", "--data-dir=" + clusterDirectory);
        assertThat(readModificationTimes(dataDirectory)).isEqualTo(expectedTimes);
        try (var cluster = LocalCluster.start(LocalClusterOptions.of(clusterDirectory, 1));
                var client = StoredFixture.connectClient(cluster)) {
            assertThat(cluster.getLogFile("n1"))
                    .content()
                    .contains("stored format 4, which needs Fairbuzz 0.4.0 or later");
            fixture.assertRestoredResponses(client);
        }
    }

    private Process startPreviousRelease(String outputName, String... arguments) throws IOException {
        return new ProcessBuilder(Stream.concat(Stream.of(System.getenv("FAIRBUZZ_PREVIOUS_BIN")), Stream.of(arguments))
                        .toList())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve(outputName).toFile())
                .start();
    }

    private String runPreviousRelease(boolean expectsSuccess, String... arguments) throws Exception {
        int exitCode = startPreviousRelease("output", arguments).waitFor();
        String output = Files.readString(directory.resolve("output"));
        assertThat(exitCode == 0).as(output).isEqualTo(expectsSuccess);
        return output;
    }

    private static Map<Path, Long> readModificationTimes(Path root) throws IOException {
        try (Stream<Path> paths = Files.walk(root)) {
            return paths.collect(
                    Collectors.toMap(path -> path, path -> path.toFile().lastModified()));
        }
    }
}
