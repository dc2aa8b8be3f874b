package io.fairbuzz.server.cluster.planning;

import static io.fairbuzz.server.cluster.planning.PlannerFixture.REBUILD_DELAY_SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fairbuzz.protocol.cluster.ClusterStatus.NodeStatus;
import io.fairbuzz.protocol.cluster.ClusterStatus.ShardStatus;
import io.fairbuzz.server.cluster.heartbeat.Heartbeat;
import io.fairbuzz.server.cluster.heartbeat.LoadReport;
import io.fairbuzz.server.cluster.map.Assignment;
import io.fairbuzz.server.cluster.map.ClusterMap;
import io.fairbuzz.server.cluster.map.MapCache;
import io.fairbuzz.server.cluster.map.Member;
import io.fairbuzz.server.config.HostPort;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MapPlannerTest {
    @ParameterizedTest
    @CsvSource({"3,3,1,3", "8,8,1,3", "12,6,3,3", "15,5,5,5", "1000,100,1,3"})
    void formsBalancedShardsWithoutMoves(int nodeCount, int machineCount, int zoneCount, int replicationFactor) {
        PlannerFixture cluster = new PlannerFixture(replicationFactor, nodeCount, List.of(), 1);
        cluster.addNodes(nodeCount, machineCount, zoneCount);
        cluster.runSeconds(6);

        assertThat(cluster.map.shardIdsForNewRooms).hasSize(nodeCount);
        assertThat(cluster.startedMoveCount).isZero();
        assertThat(cluster.getStatus().risks()).isEmpty();
        assertThat(cluster.getStatus().nodes()).allSatisfy(node -> {
            assertThat(node.leaderCount()).isEqualTo(1);
            assertThat(node.replicaCount()).isEqualTo(replicationFactor);
        });
        assertThat(cluster.map.getAssignments())
                .allSatisfy(assignment -> assertThat(countZones(cluster, assignment))
                        .isEqualTo(Math.min(zoneCount, assignment.replicas().size())));
    }

    @Test
    void waitsForTheInitialNodeCount() {
        PlannerFixture cluster = new PlannerFixture(3, 5, List.of(), 1);
        cluster.addNodes(4, 4, 1);
        cluster.runSeconds(10);

        assertThat(cluster.map.shardIds).isEmpty();
        assertThat(cluster.getStatus().risks())
                .singleElement()
                .asString()
                .contains("4 of cluster.initial_node_count=5");
    }

    @Test
    void nodesAddedOneAtATimeReceiveRoomsAndReplicas() {
        PlannerFixture cluster = PlannerFixture.formCluster(3);
        for (int index = 0; index < 9; index++) {
            cluster.addNodes(1, Integer.MAX_VALUE, 1);
            cluster.runSeconds(12);
        }

        assertThat(cluster.map.shardIdsForNewRooms).hasSize(12);
        assertThat(cluster.getStatus().nodes())
                .extracting(NodeStatus::replicaCount)
                .containsOnly(3);
    }

    @Test
    void spreadsExistingGroupsOverNewZones() {
        PlannerFixture cluster = PlannerFixture.formCluster(3);
        cluster.addNodes(9, Integer.MAX_VALUE, 3);
        cluster.runSeconds(60);

        assertThat(cluster.map.getAssignments()).allMatch(assignment -> countZones(cluster, assignment) == 3);
    }

    @Test
    void drainingEmptiesNodesAndMovesTheControlGroup() {
        PlannerFixture cluster = PlannerFixture.formCluster(12);
        List<String> drained = List.of("n1", "n2", "n3", "n4", "n5", "n6");
        drained.forEach(nodeId -> assertThat(cluster.planner.requestDraining(cluster.map, nodeId, true))
                .isNull());
        cluster.runSeconds(60);

        assertThat(cluster.getStatus().controlMembers()).hasSize(3).doesNotContainAnyElementsOf(drained);
        assertThat(cluster.map.shardIdsForNewRooms).hasSize(6);
        for (NodeStatus node : cluster.getStatus().nodes()) {
            assertThat(List.<Object>of(node.state(), node.replicaCount(), node.leaderCount()))
                    .isEqualTo(drained.contains(node.nodeId()) ? List.of("drained", 0, 0) : List.of("up", 6, 2));
        }
    }

    @Test
    void theMapKeepsTheLatestDrainWriteIds() {
        PlannerFixture cluster = PlannerFixture.formCluster(4);
        for (int index = 0; index <= 256; index++) {
            cluster.planner.pendingDrainWriteIds.add("id" + index);
            cluster.runSeconds(index % 255 == 0 ? 2 : 0);
        }
        cluster.runSeconds(2);

        assertThat(cluster.planner.pendingDrainWriteIds).isEmpty();
        assertThat(ClusterMap.EMPTY.applyChanges(List.of(cluster.map.toSnapshot())).drainWriteIds)
                .hasSize(256)
                .startsWith("id1");
    }

    @Test
    void refusesADrainThatLeavesTooFewMachines() {
        PlannerFixture cluster = PlannerFixture.formCluster(4);

        assertThat(cluster.planner.requestDraining(cluster.map, "n1", true)).isNull();
        assertThat(cluster.planner.requestDraining(cluster.map, "n2", true))
                .contains("would leave 2 available machines");
    }

    @Test
    void rebuildsALostMachineOnlyAfterTheDelayAndWithinTheMoveLimit() {
        PlannerFixture cluster = new PlannerFixture(3, 16, List.of(), 1);
        cluster.addNodes(16, 4, 1);
        cluster.runSeconds(10);
        cluster.runningNodes.values().removeIf(member -> member.machine().equals("m1"));
        cluster.runSeconds(REBUILD_DELAY_SECONDS);
        assertThat(cluster.startedMoveCount).isZero();
        assertThat(cluster.getStatus().risks()).contains("Node n2 is down. Start it, or drain it if it is lost.");
        assertThat(cluster.map.shardIdsForNewRooms).hasSize(12);

        cluster.movesComplete = false;
        cluster.runSeconds(10);
        assertThat(cluster.map.getAssignments().stream()
                        .filter(assignment -> assignment.move() != null)
                        .flatMap(assignment -> assignment.getTarget().stream())
                        .collect(Collectors.groupingBy(nodeId -> nodeId, Collectors.counting()))
                        .values())
                .isNotEmpty()
                .allMatch(moveCount -> moveCount <= ReplicaPlacer.MAX_MOVES_PER_NODE);

        cluster.movesComplete = true;
        cluster.runSeconds(30);
        assertThat(cluster.map.members).hasSize(12);
        assertThat(cluster.getStatus().shards())
                .hasSize(16)
                .extracting(ShardStatus::state)
                .containsOnly("healthy");
    }

    @Test
    void replacesAJoinerThatIsLostDuringItsMove() {
        PlannerFixture cluster = PlannerFixture.formCluster(20);
        cluster.movesComplete = false;
        cluster.planner.requestDraining(cluster.map, "n1", true);
        cluster.runSeconds(1);
        String joiner = cluster.map
                .findAssignment(Assignment.CONTROL_GROUP)
                .move()
                .joiners()
                .getFirst();
        cluster.runningNodes.remove(joiner);
        cluster.runSeconds(REBUILD_DELAY_SECONDS + 10);

        Assignment control = cluster.map.findAssignment(Assignment.CONTROL_GROUP);
        assertThat(control.getTarget()).doesNotContain("n1", joiner);
        assertThat(control.getHosts()).contains("n1", joiner);
    }

    @Test
    void neverReassignsAGroupThatHasLostItsMajority() {
        PlannerFixture cluster = PlannerFixture.formCluster(8);
        Assignment before = cluster.map.findAssignment(7);
        before.replicas().subList(0, 2).forEach(cluster.runningNodes::remove);
        cluster.runSeconds(3 * REBUILD_DELAY_SECONDS);

        assertThat(cluster.map.findAssignment(7)).isEqualTo(before);
        assertThat(cluster.getStatus().risks()).anyMatch(risk -> risk.startsWith("Shard 7 has no leader"));
    }

    @Test
    void replacesAnUnformedShardUnderANewId() {
        PlannerFixture cluster = new PlannerFixture(3, 6, List.of(), 1);
        cluster.addNodes(6, 6, 1);
        cluster.runSeconds(1);
        cluster.runningNodes.remove("n6");
        cluster.runSeconds(3 * REBUILD_DELAY_SECONDS);

        assertThat(cluster.map.shardIdsForNewRooms).hasSize(5).contains(6).doesNotContain(5);
    }

    @Test
    void waitsLongerBeforeItMarksManyNodesDownAtOnce() {
        PlannerFixture cluster = PlannerFixture.formCluster(60);
        cluster.runningNodes.remove("n9");
        cluster.runSeconds(6);
        assertThat(cluster.map.availableMembers).hasSize(59);

        cluster.runningNodes.keySet().removeIf(nodeId -> nodeId.matches("n[3-5][0-9]"));
        cluster.runSeconds(20);
        assertThat(cluster.map.availableMembers).hasSize(59);
        cluster.runSeconds(11);
        assertThat(cluster.map.availableMembers).hasSize(29);
    }

    @Test
    void restoredShardsTakeNoRooms() {
        PlannerFixture cluster = new PlannerFixture(3, 3, List.of(0, 7), 1);
        cluster.addNodes(3, 3, 1);
        cluster.runSeconds(10);

        assertThat(cluster.map.shardIds).containsExactly(0, 7, 100, 101, 102);
        assertThat(cluster.map.shardIdsForNewRooms).containsExactly(100, 101, 102);
    }

    @Test
    void refusesASecondNodeWithTheIdOfARunningOne() {
        PlannerFixture cluster = PlannerFixture.formCluster(3);
        Member duplicate = new Member("n2", "http://other", new HostPort("other", 1), "other", "z0", true, false);

        assertThatThrownBy(() -> cluster.planner.recordHeartbeat(
                        cluster.map,
                        new Heartbeat(
                                duplicate,
                                2,
                                0,
                                0,
                                false,
                                0,
                                cluster.disk,
                                List.of(),
                                LoadReport.EMPTY,
                                List.of(),
                                List.of(),
                                List.of(),
                                null)))
                .hasMessage("node.id=n2 is in use by the running node at n2:1");
    }

    @Test
    void raisesTheProtocolVersionOnlyOnceEveryMemberSupportsItAndThenRefusesOlderNodes() {
        PlannerFixture cluster = PlannerFixture.formCluster(3);
        cluster.protocolVersions.putAll(Map.of("n1", 4, "n2", 3));
        cluster.runSeconds(3);
        assertThat(cluster.map.protocolVersion).isEqualTo(2);

        Member lastNode = cluster.runningNodes.remove("n3");
        cluster.runSeconds(10);
        cluster.replaceControlLeader();
        cluster.runSeconds(15);
        assertThat(cluster.map.protocolVersion).isEqualTo(2);

        cluster.protocolVersions.put("n3", 3);
        cluster.runningNodes.put("n3", lastNode);
        cluster.runSeconds(1);
        assertThat(cluster.map.protocolVersion).isEqualTo(3);

        cluster.protocolVersions.put("n3", 2);
        assertThatThrownBy(() -> cluster.runSeconds(1)).hasMessageContainingAll("version 3", "n3 reads at most 2");
    }

    @Test
    void convergesAfterRandomOperations() {
        for (long seed = 0; seed < 40; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            int zoneCount = random.nextInt(1, 4);
            PlannerFixture cluster = new PlannerFixture(random.nextBoolean() ? 3 : 5, 14, List.of(), seed);
            cluster.addNodes(14, 9, zoneCount);
            cluster.runSeconds(2);
            for (int step = 0; step < 10; step++) {
                List<Member> members = List.copyOf(cluster.runningNodes.values());
                Member member = members.get(random.nextInt(members.size()));
                switch (random.nextInt(4)) {
                    case 0 -> cluster.addNodes(1, 9, zoneCount);
                    case 1 -> cluster.planner.requestDraining(cluster.map, member.nodeId(), random.nextBoolean());
                    case 2 -> cluster.replaceControlLeader();
                    default -> cluster.runningNodes.remove(member.nodeId());
                }
                cluster.runSeconds(random.nextInt(2 * REBUILD_DELAY_SECONDS));
                cluster.runningNodes.put(member.nodeId(), member);
            }
            cluster.runSeconds(90);
            long settledVersion = cluster.map.version;
            cluster.runSeconds(10);

            assertThat(cluster.map.version).as("map version with seed %d", seed).isEqualTo(settledVersion);
            assertThat(cluster.getStatus().risks())
                    .as("risks with seed %d", seed)
                    .filteredOn(risk -> zoneCount != 2 || !risk.startsWith("The loss of zone"))
                    .isEmpty();
            assertThat(cluster.getStatus().nodes())
                    .extracting(NodeStatus::state)
                    .isSubsetOf("up", "drained");
        }
    }

    private static long countZones(PlannerFixture cluster, Assignment assignment) {
        return assignment.replicas().stream()
                .map(nodeId -> cluster.map.findMember(nodeId).zone())
                .distinct()
                .count();
    }

    @Test
    void newControlLeaderRefusesADuplicateThatReportsBeforeTheRunningNode() {
        PlannerFixture cluster = PlannerFixture.formCluster(3);
        cluster.replaceControlLeader();
        Member original = cluster.runningNodes.put(
                "n2", new Member("n2", "http://other", new HostPort("other", 1), "other", "z0", true, false));

        assertThatThrownBy(() -> cluster.runSeconds(1)).hasMessage("node.id=n2 is in use by the running node at n2:1");

        cluster.runningNodes.put("n2", original);
        cluster.runSeconds(1);
        assertThat(cluster.map.findMember("n2")).isEqualTo(original);
        assertThat(cluster.getStatus().risks()).isEmpty();
    }

    /** Expected to fail: the map does not record that the ID has moved to another disk since that machine's stored map. */
    @Test
    void formerMachineDoesNotTakeItsIdBackWhileItsSuccessorIsDown() {
        PlannerFixture cluster = PlannerFixture.formCluster(3);
        Member former = cluster.runningNodes.get("n2");
        Member successor = new Member("n2", "http://other", new HostPort("other", 1), "other", "z0", true, false);
        replaceProcess(cluster, successor);
        assertThat(cluster.map.findMember("n2").peerAddress()).isEqualTo(successor.peerAddress());

        replaceProcess(cluster, former);

        assertThatThrownBy(
                        () -> assertThat(cluster.map.findMember("n2").peerAddress())
                                .isEqualTo(successor.peerAddress()),
                        "the known issue is fixed; call the assertion directly")
                .isInstanceOf(AssertionError.class);
    }

    private static void replaceProcess(PlannerFixture cluster, Member member) {
        cluster.runningNodes.remove(member.nodeId());
        cluster.runSeconds(12);
        cluster.runningNodes.put(member.nodeId(), member);
        cluster.runSeconds(2);
    }

    @Test
    void lostMemberPreventsTheVersionRaiseUntilItIsDrained() {
        PlannerFixture cluster = PlannerFixture.formCluster(4);
        cluster.protocolVersions.putAll(Map.of("n1", 3, "n2", 3, "n3", 3));
        cluster.runningNodes.remove("n4");
        cluster.runSeconds(3 * REBUILD_DELAY_SECONDS);
        assertThat(cluster.map.protocolVersion).isEqualTo(2);
        assertThat(cluster.getStatus().risks()).anyMatch(risk -> risk.contains("upgrade waits for node n4"));

        cluster.planner.requestDraining(cluster.map, "n4", true);
        cluster.runSeconds(3);
        assertThat(cluster.map.protocolVersion).isEqualTo(3);
    }

    @ParameterizedTest
    @CsvSource({"false,true", "true,false"})
    void drainOutlastsTheRemovalUnlessTheNodeReturnsWithAnEmptyDisk(boolean hasEmptyDisk, boolean expectedDraining) {
        PlannerFixture cluster = PlannerFixture.formCluster(4);
        cluster.planner.requestDraining(cluster.map, "n4", true);
        cluster.runSeconds(20);
        Member drained = cluster.runningNodes.remove("n4");
        cluster.runSeconds(2 * REBUILD_DELAY_SECONDS);
        assertThat(cluster.map.findMember("n4")).isNull();

        cluster.map = ClusterMap.EMPTY.applyChanges(List.of(cluster.map.toSnapshot()));
        cluster.replaceControlLeader();
        cluster.firstMapVersions.put("n4", hasEmptyDisk ? cluster.map.version : 1);
        cluster.runningNodes.put("n4", drained);
        cluster.runSeconds(10);

        assertThat(cluster.map.findMember("n4").draining()).isEqualTo(expectedDraining);
    }

    @Test
    void drainKeepsOneEndpointOfEachUnexpiredToken() {
        PlannerFixture cluster = drainTwoOfThreeLeasedEndpoints();
        assertThat(cluster.planner.requestDraining(cluster.map, "n3", true)).contains("no endpoint for player tokens");

        cluster.wallTime = cluster.wallTime.plus(Duration.ofHours(2));
        assertThat(cluster.planner.requestDraining(cluster.map, "n3", true)).isNull();
        cluster.runSeconds(1);
        assertThat(cluster.map.endpointLeases).isEmpty();
    }

    @Test
    void drainOfATokensLastEndpointIsRefusedUntilTheNodeIsLost() {
        PlannerFixture cluster = drainTwoOfThreeLeasedEndpoints();
        cluster.runSeconds(20);
        cluster.runningNodes.compute("n3", (_, member) -> member.withLive(false));
        cluster.runSeconds(1);
        assertThat(cluster.planner.requestDraining(cluster.map, "n3", true)).contains("no endpoint for player tokens");

        cluster.runningNodes.remove("n3");
        cluster.runSeconds(REBUILD_DELAY_SECONDS);
        assertThat(cluster.planner.requestDraining(cluster.map, "n3", true)).contains("no endpoint for player tokens");

        cluster.runSeconds(4);
        assertThat(cluster.map.findMember("n3")).isNotNull();
        assertThat(cluster.planner.requestDraining(cluster.map, "n3", true)).isNull();
    }

    /** Expected to fail: no node knows the expiry of a token that a host has signed, so it has no lease. */
    @Test
    void drainKeepsOneEndpointOfAMintedToken() {
        PlannerFixture cluster = PlannerFixture.formCluster(3);
        List<String> endpoints = cluster.map.controlEndpoints;
        cluster.addNodes(3, Integer.MAX_VALUE, 1);
        cluster.runSeconds(10);
        List.of("n1", "n2", "n3").forEach(nodeId -> cluster.planner.requestDraining(cluster.map, nodeId, true));
        cluster.runSeconds(1);

        assertThat(endpoints).hasSize(3);
        assertThatThrownBy(
                        () -> assertThat(cluster.map.availableMembers)
                                .map(Member::getPlayUrl)
                                .containsAnyElementsOf(endpoints),
                        "the known issue is fixed; call the assertion directly")
                .isInstanceOf(AssertionError.class);
    }

    private static PlannerFixture drainTwoOfThreeLeasedEndpoints() {
        PlannerFixture cluster = PlannerFixture.formCluster(3);
        MapCache issuer = new MapCache(0, List.of());
        issuer.acceptChanges(List.of(cluster.map.toSnapshot()));
        issuer.leaseEndpoints(issuer.getFallbackEndpoints(0), Duration.ofHours(1));
        cluster.endpointLeases = issuer.listUncommittedLeases();
        cluster.addNodes(3, Integer.MAX_VALUE, 1);
        cluster.runSeconds(10);
        issuer.acceptChanges(List.of(cluster.map.toSnapshot()));
        assertThat(issuer.listUncommittedLeases()).isEmpty();
        cluster.endpointLeases = List.of();
        cluster.replaceControlLeader();

        assertThat(cluster.planner.requestDraining(cluster.map, "n1", true)).isNull();
        assertThat(cluster.planner.requestDraining(cluster.map, "n2", true)).isNull();
        return cluster;
    }

    @Test
    void restoredShardsGrowToTheReplicationFactor() {
        PlannerFixture cluster = new PlannerFixture(5, 5, List.of(0, 1, 2), 1);
        cluster.addNodes(5, Integer.MAX_VALUE, 1);
        cluster.runSeconds(20);

        assertThat(cluster.getStatus().shards())
                .hasSize(8)
                .allSatisfy(shard -> assertThat(shard.replicas()).hasSize(5));
    }

    @Test
    void drainNeedsMachinesForShardsThatPredateALowerReplicationFactor() {
        PlannerFixture cluster = new PlannerFixture(5, 5, List.of(), 1);
        cluster.addNodes(5, Integer.MAX_VALUE, 1);
        cluster.runSeconds(10);
        MapPlanner plannerWithFactor3 = new PlannerFixture(3, 5, List.of(), 1).planner;

        assertThat(plannerWithFactor3.requestDraining(cluster.map, "n5", true)).contains("the replicas need 5");
    }
}
