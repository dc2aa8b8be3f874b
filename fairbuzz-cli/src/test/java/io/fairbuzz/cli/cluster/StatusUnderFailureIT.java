package io.fairbuzz.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.cli.launcher.LocalCluster;
import io.fairbuzz.cli.launcher.LocalClusterOptions;
import io.fairbuzz.protocol.cluster.ClusterManifest;
import io.fairbuzz.protocol.cluster.ClusterStatus;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class StatusUnderFailureIT extends ClusterFixture {
    /** Covers one late heartbeat, after which a node is probed. */
    private static final long DETECTION_MILLIS = 2000;

    @Test
    void firstStatusAfterAFailureReportsIt() throws Exception {
        cluster = LocalCluster.start(LocalClusterOptions.of(directory, 3));
        String controlLeader = waitUntilHealthy(3).controlLeader();
        Map<Boolean, List<ClusterManifest.NodeEntry>> nodes = cluster.getManifest().nodes().stream()
                .collect(Collectors.partitioningBy(node -> node.nodeId().equals(controlLeader)));
        try (AdminClient client =
                new AdminClient(getClientOptions(nodes.get(false).getFirst().nodeId()))) {
            assertThat(new ProcessBuilder(
                                    "sh",
                                    "-c",
                                    "kill -STOP " + nodes.get(true).getFirst().pid())
                            .start()
                            .waitFor())
                    .isZero();
            Thread.sleep(DETECTION_MILLIS);

            assertThat(client.getStatus().risks()).anyMatch(risk -> risk.startsWith("Node " + controlLeader + " is"));

            cluster.killNode(controlLeader);
            cluster.killNode(nodes.get(false).getLast().nodeId());
            Thread.sleep(2 * DETECTION_MILLIS);

            ClusterStatus status = client.getStatus();
            assertThat(status.questionsCanRun()).isFalse();
            assertThat(status.nodes())
                    .filteredOn(node -> node.state().equals("up"))
                    .hasSize(1);
            assertThat(StatusText.formatStatus(status))
                    .contains("Questions cannot run")
                    .containsPattern("Start n\\d or n\\d to restore the majority")
                    .containsPattern("cached: .* [0-9]+ s ago");
        }
    }
}
