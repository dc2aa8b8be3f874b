package io.fairbuzz.server.cluster.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.protocol.cluster.ClusterStatus;
import io.fairbuzz.protocol.cluster.ClusterStatus.NodeStatus;
import io.fairbuzz.protocol.cluster.ClusterStatus.ShardStatus;
import io.fairbuzz.server.cluster.heartbeat.HeartbeatTable;
import io.fairbuzz.server.cluster.planning.PlannerFixture;
import io.fairbuzz.server.storage.DiskSpace;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StatusBuilderTest {
    private final List<String> probedNodeIds = new ArrayList<>();

    @Test
    void twoDeadNodesOfThreeStopQuestionsAlthoughTheCachedMapListsThemAsLive() {
        ClusterStatus status = probeCluster(PlannerFixture.formCluster(3), new HeartbeatTable(), "n2", "n3");

        assertThat(status.questionsCanRun()).isFalse();
        assertThat(status.cached()).isTrue();
        assertThat(status.risks().getFirst()).startsWith("Questions cannot run in the rooms of 3 of 3 shards");
        assertThat(status.nodes()).map(NodeStatus::state).containsExactly("up", "unreachable", "unreachable");
        assertThat(status.risks())
                .contains(
                        "The available machine count 1 is below the replication factor 3. Start or add nodes on other machines.");
        assertThat(status.risks().get(1)).startsWith("Start n2 or n3 to restore the majority of");
        assertThat(status.risks()).noneMatch(risk -> risk.startsWith("One more failure"));
    }

    @Test
    void oneDeadNodeOfThreeOnlyDegradesTheShardsThatItDoesNotLead() {
        ClusterStatus status = probeCluster(PlannerFixture.formCluster(3), new HeartbeatTable(), "n3");

        assertThat(status.shards())
                .map(ShardStatus::state)
                .containsExactlyInAnyOrder("degraded", "degraded", "unavailable");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            nullValues = "-",
            value = {
                "3 | n3 | One more failure would stop games: 3 shards need n1 and n2 for a majority. Start n3.",
                "5 | n5 | -",
                "5 | n4 n5 | One more failure would stop games: 5 shards need n1, n2 and n3 for a majority. Start n4 and n5.",
                "5 | n3 n4 n5 | Start n3, n4 or n5 to restore the majority of",
                "5 | n2 n3 n4 n5 | Start 2 of n2, n3, n4 and n5 to restore the majority of"
            })
    void namesTheNodesThatAMajorityNeeds(int replicaCount, String deadNodeIds, String expectedStart) {
        PlannerFixture cluster = new PlannerFixture(replicaCount, replicaCount, List.of(), 1);
        cluster.addNodes(replicaCount, replicaCount, 1);
        cluster.runSeconds(15);

        assertThat(probeCluster(cluster, new HeartbeatTable(), deadNodeIds.split(" "))
                        .risks())
                .filteredOn(risk -> risk.startsWith("Start ") || risk.startsWith("One more"))
                .filteredOn(risk -> risk.contains("shard"))
                .hasSize(expectedStart == null ? 0 : 1)
                .allMatch(risk -> risk.startsWith(expectedStart));
    }

    @Test
    void nodesWithCurrentHeartbeatsAreNotProbed() {
        PlannerFixture cluster = PlannerFixture.formCluster(3);
        cluster.runningNodes.remove("n3");
        cluster.runSeconds(1);

        probeCluster(cluster, cluster.planner.heartbeats.copyCurrentHeartbeats(), "n3");

        assertThat(probedNodeIds).containsExactly("n3");
    }

    @Test
    void nodesBeyondTheProbeLimitAreUnknown() {
        ClusterStatus status =
                probeCluster(PlannerFixture.formCluster(NodeReports.MAX_PROBE_COUNT + 2), new HeartbeatTable());

        assertThat(status.nodes())
                .filteredOn(node -> node.state().equals("unknown"))
                .hasSize(2);
    }

    @ParameterizedTest
    @CsvSource({"0, 100000, 3", "9000, 100000, 3", "11000, 100000, 0", "900, 2000, 3", "30000, 4000000, 0"})
    void nearlyFullDiskIsARisk(long freeMebibytes, long totalMebibytes, int expectedRiskCount) {
        PlannerFixture cluster = PlannerFixture.formCluster(3);
        cluster.disk = new DiskSpace(freeMebibytes << 20, totalMebibytes << 20);
        cluster.runSeconds(1);

        assertThat(cluster.getStatus().risks())
                .hasSize(expectedRiskCount)
                .allMatch(risk -> risk.startsWith("The disk of node"));
    }

    @Test
    void nodeWithoutWatermarksIsARisk() {
        PlannerFixture cluster = PlannerFixture.formCluster(3);
        cluster.lacksWatermarks = true;
        cluster.runSeconds(1);

        assertThat(cluster.getStatus().risks()).hasSize(3).allMatch(risk -> risk.contains("/dev/shm"));
    }

    @Test
    void newShardThatCannotFormIsOnlyARisk() {
        PlannerFixture cluster = PlannerFixture.formCluster(3);
        cluster.addNodes(1, Integer.MAX_VALUE, 1);
        while (cluster.map.findAssignment(3) == null) {
            cluster.runSeconds(1);
        }
        cluster.runningNodes.remove("n4");
        cluster.runSeconds(10);

        assertThat(cluster.getStatus().shards()).map(ShardStatus::shard).containsExactly(0, 1, 2);
        assertThat(cluster.getStatus().questionsCanRun()).isTrue();
        assertThat(cluster.getStatus().risks()).anyMatch(risk -> risk.startsWith("Shard 3 has no leader"));
    }

    private ClusterStatus probeCluster(PlannerFixture cluster, HeartbeatTable knownHeartbeats, String... deadNodeIds) {
        NodeReports reports = NodeReports.collectReports(cluster.map.members, knownHeartbeats, nodeId -> {
                    probedNodeIds.add(nodeId);
                    return List.of(deadNodeIds).contains(nodeId)
                            ? CompletableFuture.failedFuture(new IOException("connection refused"))
                            : CompletableFuture.completedFuture(cluster.planner.heartbeats.findHeartbeat(nodeId));
                })
                .join();
        return StatusBuilder.buildStatus(cluster.config, cluster.map, reports, null, 1000L);
    }

    @Test
    void followerWithoutContactToItsLeaderDegradesTheShard() {
        PlannerFixture cluster = PlannerFixture.formCluster(3);
        cluster.leaderlessNodeIds = Set.of("n3");
        cluster.runSeconds(1);

        assertThat(cluster.getStatus().shards())
                .map(ShardStatus::state)
                .containsExactlyInAnyOrder("degraded", "degraded", "healthy");
        List<String> risks = cluster.getStatus().risks();
        assertThat(risks.getFirst())
                .isEqualTo(
                        "One more failure would stop games: 2 shards need n1 and n2 for a majority. Stop no node before the replicas on n3 are current.");
        assertThat(risks.stream().skip(1)).isNotEmpty().allMatch(risk -> risk.endsWith("n3 is unreachable."));
    }
}
