package io.fairbuzz.cli.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fairbuzz.cli.Main;
import io.fairbuzz.cli.launcher.LocalCluster;
import io.fairbuzz.cli.launcher.LocalClusterOptions;
import io.fairbuzz.loadtest.generator.TargetCluster;
import io.fairbuzz.protocol.host.HostJson;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class LoadCommandIT {
    @TempDir
    Path directory;

    @Test
    void playsAndChecksAWorkloadOnItsOwnClusterWithTwoWorkers() throws IOException {
        writeWorkload(4, 120);
        assertThat(runCommand("load", "--workers=2")).isZero();
        JsonNode report = readPassedReport(8, 240);
        assertThat(report.path("reconnections").asInt()).isPositive();
        assertThat(report.path("server_cpu_us_per_answer").asDouble()).isPositive();
        assertThat(directory).isDirectoryNotContaining("glob:**/cluster-*");
    }

    @Test
    void hostOpensInBatchesAndPollsEveryRuling() throws IOException {
        writeWorkload(5, 120);
        Path file = directory.resolve("workload.json");
        ObjectNode workload = (ObjectNode) HostJson.MAPPER.readTree(file.toFile());
        workload.putObject("host").put("batch_size", 2).put("long_poll", true);
        Files.write(file, HostJson.encode(workload));
        assertThat(runCommand("load")).isZero();
        assertThat(readPassedReport(10, 240).at("/host_ruling_lag_ms/count").asInt())
                .isEqualTo(10);
    }

    @Test
    void playersWhoDepartInEveryWayBreakNoPromise() throws IOException {
        writeWorkload(8, 400);
        Path file = directory.resolve("workload.json");
        ObjectNode workload = (ObjectNode) HostJson.MAPPER.readTree(file.toFile());
        ObjectNode departures = workload.putObject("departures");
        Stream.of("close_page", "crash", "reload", "lock", "network_change", "connection_stall")
                .forEach(kind -> departures.put(kind, 0.02));
        Files.write(file, HostJson.encode(workload));
        assertThat(runCommand("load")).isZero();
        JsonNode report =
                HostJson.MAPPER.readTree(directory.resolve("report.json").toFile());
        assertThat(report.path("rulings").asInt()).isEqualTo(16);
        assertThat(report.path("departures").asInt()).isGreaterThan(50);
    }

    @Test
    void invalidOptionsAreRefusedBeforeAnythingStarts() throws IOException {
        writeWorkload(1, 4000);
        assertThat(runCommand("load", "--nodes=3", "--cluster=cluster.json")).isEqualTo(2);
        assertThat(runCommand("load", "--workers=0")).isEqualTo(2);
        assertThat(runCommand("load", "worker", "--workers=2", "--index=2")).isEqualTo(2);
        assertThat(directory.toFile().list()).containsExactly("workload.json");
    }

    @Test
    void separatelyStartedWorkersShareOneRoom() throws IOException, InterruptedException {
        writeWorkload(1, 3200);
        try (LocalCluster cluster = LocalCluster.start(LocalClusterOptions.of(directory.resolve("nodes"), 3))) {
            String roomIds = "--room-ids="
                    + new TargetCluster(cluster.getManifest(), null)
                            .createRooms(1)
                            .getFirst();
            String startTime = "--start-time=" + (Instant.now().getEpochSecond() + 40);
            String manifest = "--cluster=" + cluster.getManifestFile();
            assertThat(Stream.of("--index=0", "--index=1")
                            .gather(Gatherers.mapConcurrent(
                                    2,
                                    index -> runCommand(
                                            "load", "worker", "--workers=2", index, roomIds, startTime, manifest))))
                    .containsExactly(0, 0);
        }
        assertThat(runCommand("load", "merge", "--workers=2")).isZero();
        readPassedReport(2, 6400);
    }

    private JsonNode readPassedReport(int expectedRulingCount, int expectedDeliveryCount) throws IOException {
        JsonNode report =
                HostJson.MAPPER.readTree(directory.resolve("report.json").toFile());
        assertThat(report.path("passed").asBoolean()).isTrue();
        assertThat(report.path("rulings").asInt()).isEqualTo(expectedRulingCount);
        assertThat(report.path("unread_replicas").asInt()).isZero();
        assertThat(report.at("/ruling_wait_ms/count").asInt()).isEqualTo(expectedDeliveryCount);
        assertThat(report.path("eligible_answers").asInt()).isGreaterThan(expectedDeliveryCount / 2);
        return report;
    }

    private int runCommand(String... arguments) {
        List<String> allArguments = new ArrayList<>(List.of(arguments));
        allArguments.addAll(List.of("--workload=" + directory.resolve("workload.json"), "--output=" + directory));
        return Main.createCommandLine().execute(allArguments.toArray(String[]::new));
    }

    private void writeWorkload(int roomCount, int playerCount) throws IOException {
        Files.writeString(directory.resolve("workload.json"), """
                {"name": "test", "seed": 9, "rooms": %s, "players": %s, "rounds": 2, "round_interval_ms": 1500,
                 "question": {"answer_window_ms": 500, "correct_choices": ["a"]},
                 "reaction_ms": {"distribution": "uniform", "min": 150, "max": 520, "quantum_ms": 20},
                 "links": [{"name": "fiber", "share": 0.7, "rtt_ms": 10, "jitter_ms": 2},
                           {"name": "slow", "share": 0.3, "rtt_ms": 200, "jitter_ms": 20}],
                 "behaviors": {"no_answer": 0.05, "reconnect": 0.1, "duplicate": 0.2, "over_report": 0.05}}
                """.formatted(roomCount, playerCount));
    }
}
