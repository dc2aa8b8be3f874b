package io.fairbuzz.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.cli.launcher.LocalCluster;
import io.fairbuzz.cli.launcher.LocalClusterOptions;
import io.fairbuzz.loadtest.faults.Polling;
import io.fairbuzz.protocol.cluster.ClusterStatus;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Covers the paths of {@code node.scale_down_file} that {@code tools/promise-check/run --chart} does not take. */
@Tag("slow")
class ScaleDownIT extends ClusterFixture {
    private static final Duration TIMEOUT = Duration.ofSeconds(90);

    @Test
    void refusedDrainKeepsTheNodeRunningAndItsNextStartEndsTheDrain() throws Exception {
        cluster = LocalCluster.start(LocalClusterOptions.of(directory, 4)
                .withNodeSettings(slot -> Map.of(
                        "node.scale_down_file",
                        getScaleDownFile(slot.getNodeId()).toString(),
                        "node.shard_count",
                        "1",
                        "cluster.rebuild_delay_ms",
                        "5000")));
        waitUntilHealthy(4);
        cluster.stopNode("n1");
        waitForStatus("the removal of n1", status -> !hasNode(status, "n1"));

        ProcessHandle process =
                ProcessHandle.of(cluster.getManifest().nodes().getLast().pid()).orElseThrow();
        Files.createFile(getScaleDownFile("n4"));
        process.destroy();
        Polling.waitUntil(
                () -> Files.readString(cluster.getLogFile("n4")).contains("keeps running until it can be drained"),
                "the refusal of the drain",
                TIMEOUT);
        waitUntilHealthy(3);
        assertThat(process.isAlive()).isTrue();

        cluster.restartNode("n1");
        Polling.waitUntil(() -> !process.isAlive(), "the exit of n4", TIMEOUT);
        assertThat(waitForStatus("a control leader", status -> status.controlLeader() != null)
                        .shards())
                .flatExtracting(shard -> shard.replicas())
                .noneMatch(replica -> replica.nodeId().equals("n4"));
        waitForStatus("the removal of n4", status -> !hasNode(status, "n4"));

        cluster.restartNode("n4");
        waitUntilHealthy(4);
        assertThat(getScaleDownFile("n4")).doesNotExist();
    }

    private Path getScaleDownFile(String nodeId) {
        return directory.resolve(nodeId + ".scale-down");
    }

    private static boolean hasNode(ClusterStatus status, String nodeId) {
        return status.nodes().stream().anyMatch(node -> node.nodeId().equals(nodeId));
    }
}
