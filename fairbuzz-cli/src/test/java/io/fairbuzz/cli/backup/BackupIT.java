package io.fairbuzz.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fairbuzz.cli.Main;
import io.fairbuzz.cli.launcher.LocalCluster;
import io.fairbuzz.cli.launcher.LocalClusterOptions;
import io.fairbuzz.client.host.HostClient;
import io.fairbuzz.client.host.HostClientOptions;
import io.fairbuzz.core.model.RoomIds;
import io.fairbuzz.protocol.host.RoomSettings;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class BackupIT {
    static final String WORKLOAD = """
            {"name": "backup", "seed": 1, "rooms": 12, "players": 400, "rounds": 4, "round_interval_ms": 1500,
             "prompt_spread_ms": 1000, "room_size": {"distribution": "zipf", "exponent": 1.2, "max": 200},
             "question": {"answer_window_ms": 400}, "reaction_ms": {"distribution": "uniform", "min": 150, "max": 300},
             "links": [{"name": "fiber", "share": 1, "rtt_ms": 15, "jitter_ms": 2}], "clock_drift_ppm": 0, "behaviors": {}}
            """;

    @TempDir
    Path directory;

    @Test
    void backupUnderLoadRestoresEveryRulingAndClaimsNothingAboutLaterOnes() throws Exception {
        Path backup = directory.resolve("rulings.backup");
        Map<String, String> rulingsBefore;
        Map<String, String> rulingsAfter;
        try (var cluster = LocalCluster.start(LocalClusterOptions.of(directory.resolve("original"), 3));
                var client = connectClient(cluster)) {
            Path workload = Files.writeString(directory.resolve("workload.json"), WORKLOAD);
            var load = CompletableFuture.supplyAsync(() -> runLoad(cluster, workload, directory.resolve("load")));
            do {
                Thread.sleep(100);
                rulingsBefore = readRulings(client);
            } while (rulingsBefore.size() < 14 && !load.isDone());
            assertThat(runCommand("backup", "--cluster", cluster.getManifestFile(), "--output", backup))
                    .isZero();
            assertThat(load.join()).isZero();
            rulingsAfter = readRulings(client);
        }
        assertThat(rulingsAfter).hasSize(48);

        Path restoredDirectory = directory.resolve("restored");
        LocalCluster.initializeDirectory(restoredDirectory, 1, BackupFile.readClusterSettings(backup));
        try (var cluster = LocalCluster.start(LocalClusterOptions.of(restoredDirectory, 1));
                var client = connectClient(cluster)) {
            byte[] corrupted = corruptChecksum(Files.readAllBytes(backup), BackupFile.getEntryName(2, 0));
            assertThat(runCommand(
                            "restore",
                            "--cluster",
                            cluster.getManifestFile(),
                            "--backup",
                            Files.write(directory.resolve("corrupted"), corrupted)))
                    .isOne();
            assertThatThrownBy(() -> BackupFile.readClusterSettings(directory.resolve("corrupted")))
                    .hasMessageContaining("is corrupt");
            assertThat(runCommand("restore", "--cluster", cluster.getManifestFile(), "--backup", backup))
                    .isZero();

            var restored = readRulings(client);
            assertThat(restored).containsAllEntriesOf(rulingsBefore);
            assertThat(rulingsAfter).containsAllEntriesOf(restored);
            String roomPath = restored.keySet().iterator().next().split("/questions", 2)[0];
            var unknownPaths = new HashSet<>(rulingsAfter.keySet());
            unknownPaths.addAll(List.of(
                    roomPath + "/questions/5/ruling",
                    "/v1/rooms/r0-0123456789abcdef",
                    "/v1/rooms/r77-0123456789abcdef/questions/1/ruling"));
            for (String path : unknownPaths) {
                var response = client.sendWithRetry("GET", path, null).join();
                if (response.status() != 410) {
                    assertThat(new String(response.body(), StandardCharsets.UTF_8))
                            .as(path)
                            .isEqualTo(rulingsAfter.get(path));
                }
            }
            assertThat(client.sendWithRetry(
                                    "PUT",
                                    roomPath + "/questions/5",
                                    "{\"prompt\": 1}".getBytes(StandardCharsets.UTF_8))
                            .join()
                            .status())
                    .isEqualTo(409);
            assertThat(RoomIds.parseShard(
                            client.createRoom(new RoomSettings(1200, 3000)).join()))
                    .isGreaterThan(2);
        }
    }

    /** Flips a bit of an entry's CRC in the central directory. An arbitrary bit may be in a field that no reader uses. */
    private static byte[] corruptChecksum(byte[] zip, String entryName) {
        int headerOffset = new String(zip, StandardCharsets.ISO_8859_1).lastIndexOf(entryName) - ZipFile.CENHDR;
        zip[headerOffset + ZipFile.CENCRC] ^= 1;
        return zip;
    }

    static int runLoad(LocalCluster cluster, Path workload, Path outputDirectory) {
        return runCommand(
                "load", "--workload", workload, "--output", outputDirectory, "--cluster", cluster.getManifestFile());
    }

    static int runCommand(Object... arguments) {
        return Main.createCommandLine()
                .execute(Stream.of(arguments).map(String::valueOf).toArray(String[]::new));
    }

    static HostClient connectClient(LocalCluster cluster) throws IOException {
        var manifest = cluster.getManifest();
        return new HostClient(HostClientOptions.of(
                List.of(URI.create(manifest.nodes().getFirst().httpUrl())), manifest.apiKey()));
    }

    /** Returns the body of each ruling in the feed, by path. */
    static Map<String, String> readRulings(HostClient client) {
        var rulings = new HashMap<String, String>();
        for (String partition : client.listFeedPartitions().join()) {
            for (var entry : client.readFeed(partition, null, 0, 1000).join().rulings()) {
                String path = "/v1/rooms/" + entry.roomId() + "/questions/" + entry.question() + "/ruling";
                rulings.put(
                        path,
                        new String(
                                client.sendWithRetry("GET", path, null)
                                        .join()
                                        .requireSuccess()
                                        .body(),
                                StandardCharsets.UTF_8));
            }
        }
        return rulings;
    }
}
