package io.fairbuzz.server.cluster.heartbeat;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.protocol.cluster.ClusterJson;
import io.fairbuzz.protocol.cluster.ClusterStatus.NodeStatus;
import io.fairbuzz.server.cluster.map.Member;
import io.fairbuzz.server.cluster.planning.PlannerFixture;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeCapacityTest {
    private static final NodeCapacity LARGE = new NodeCapacity(18_240, 2, 1_500, false);

    @ParameterizedTest
    @CsvSource({"1, 1", "2, 1", "4, 1", "5, 2", "8, 4", "192, 8"})
    void defaultShardCountFollowsTheProcessors(int processorCount, int expectedCount) {
        assertThat(NodeCapacity.computeDefaultShardCount(processorCount)).isEqualTo(expectedCount);
    }

    @Test
    void reportOfTheEarlierReleaseHasAnUnknownCapacity() {
        byte[] json = """
                {"accepting_players":true,"player_counts":{},"movable_player_counts":{},"log_sync_millis":1}""".getBytes(StandardCharsets.UTF_8);

        assertThat(ClusterJson.decodeValue(json, LoadReport.class).capacity()).isEqualTo(NodeCapacity.UNKNOWN);
    }

    @Test
    void upgradeOfTheLastNodeAddsShards() {
        PlannerFixture cluster = PlannerFixture.formCluster(4);
        List.of("n1", "n2", "n3").forEach(nodeId -> cluster.capacities.put(nodeId, LARGE));
        cluster.runSeconds(10);
        Member last = cluster.runningNodes.remove("n4");
        cluster.runSeconds(12);
        assertThat(cluster.map.shardIds).hasSize(4);

        cluster.runningNodes.put("n4", last);
        cluster.capacities.put("n4", LARGE);
        cluster.runSeconds(15);

        assertThat(cluster.map.shardIdsForNewRooms).hasSize(8);
        assertThat(cluster.getStatus().nodes()).map(NodeStatus::leaderCount).containsOnly(2);
        assertThat(cluster.getStatus().risks()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"13680, false", "13681, true"})
    void statusSaysWhenThePlayersExceedTheOtherMachines(int playersPerNode, boolean expectsRisk) {
        List<String> risks = listRisks(4, 1, playersPerNode);

        assertThat(risks).hasSize(expectsRisk ? 1 : 0);
        assertThat(risks).allMatch(risk -> risk.contains("only 54,720 of the 54,724 connected players"));
    }

    @Test
    void statusSaysWhenThePlayersExceedTheOtherZones() {
        assertThat(listRisks(6, 3, 15_000))
                .singleElement()
                .asString()
                .startsWith("Without zone z0, the other nodes could hold only 72,960 of the 90,000");
    }

    @Test
    void statusSaysWhenThePlayersLeaveNoRoomForTheirStandbys() {
        NodeCapacity capacity = new NodeCapacity(18_240, 2, 1_500, true);

        assertThat(listRisks(4, 1, 9_120, capacity)).isEmpty();
        assertThat(listRisks(4, 1, 9_121, capacity))
                .singleElement()
                .asString()
                .startsWith(
                        "The nodes have room for 72,960 connections, but 36,484 players with their standbys need 72,968.");
    }

    private static List<String> listRisks(int nodeCount, int zoneCount, int playersPerNode) {
        return listRisks(nodeCount, zoneCount, playersPerNode, LARGE);
    }

    private static List<String> listRisks(int nodeCount, int zoneCount, int playersPerNode, NodeCapacity capacity) {
        PlannerFixture cluster = new PlannerFixture(3, nodeCount, List.of(), 1);
        cluster.addNodes(nodeCount, nodeCount, zoneCount);
        cluster.runningNodes.keySet().forEach(nodeId -> cluster.capacities.put(nodeId, capacity));
        cluster.runSeconds(10);
        cluster.runningNodes.keySet().forEach(nodeId -> cluster.addPlayers(nodeId, 0, playersPerNode));
        cluster.sendHeartbeats();
        return cluster.getStatus().risks();
    }
}
