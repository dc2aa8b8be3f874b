package io.fairbuzz.cli.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.fairbuzz.cli.Main;
import io.fairbuzz.protocol.cluster.ClusterManifest;
import io.fairbuzz.protocol.cluster.ClusterManifest.NodeEntry;
import io.fairbuzz.protocol.host.HostJson;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code fairbuzz load} through one URL, behind a balancer that ignores the {@code node} parameter. */
@Tag("slow")
class BalancedLoadIT extends BalancedClusterFixture {
    @Override
    BalancerProcess startProxy(Path directory, int port, List<String> nodeAddresses) throws Exception {
        return BalancerProcess.startHaproxy(
                directory, port, nodeAddresses, config -> config.replaceAll("use-server .*", ""));
    }

    @Test
    void faultsFindTheNodeOfEachConnection(@TempDir Path output) throws IOException {
        JsonNode report = runLoad(output, cluster.getManifestFile(), """
                {"round": 1, "action": "reset_clients", "target": "gateway", "duration_ms": 100},
                {"round": 2, "action": "pause", "target": "gateway", "duration_ms": 500}""");

        assertThat(report.path("reconnections").asInt()
                        + report.path("standby_promotions").asInt())
                .as("main connections that a fault has ended")
                .isPositive();
        assertThat(report.path("unread_replicas").asInt()).isZero();
    }

    @Test
    void manifestMayGiveEveryNodeTheSharedUrl(@TempDir Path output) throws IOException {
        Path manifestFile = output.resolve("cluster.json");
        List<NodeEntry> nodes = cluster.getManifest().nodes().stream()
                .map(node -> new NodeEntry(
                        node.nodeId(), node.pid(), "http://" + balancerAddress, node.dataDir(), node.command()))
                .toList();
        new ClusterManifest(cluster.getManifest().apiKey(), nodes).writeFile(manifestFile);

        assertThat(runLoad(output, manifestFile, "").path("unread_replicas").asInt())
                .as("no read of one replica is tried")
                .isZero();
    }

    private static JsonNode runLoad(Path output, Path manifestFile, String faults) throws IOException {
        Path workloadFile = Files.writeString(output.resolve("workload.json"), """
                {"name": "one_url", "seed": 9, "rooms": 4, "players": 120, "rounds": 2, "round_interval_ms": 4000,
                 "question": {"answer_window_ms": 500},
                 "reaction_ms": {"distribution": "uniform", "min": 150, "max": 450},
                 "links": [{"name": "fiber", "share": 1, "rtt_ms": 10, "jitter_ms": 2}], "faults": [%s]}
                """.formatted(faults));
        assertThat(Main.createCommandLine()
                        .execute(
                                "load",
                                "--workload=" + workloadFile,
                                "--output=" + output,
                                "--cluster=" + manifestFile))
                .isZero();
        JsonNode report = HostJson.MAPPER.readTree(output.resolve("report.json").toFile());
        assertThat(report.path("passed").asBoolean()).isTrue();
        assertThat(report.path("rulings").asInt()).isEqualTo(8);
        return report;
    }
}
