package io.fairbuzz.server.cluster.planning;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.model.RoomIds;
import io.fairbuzz.server.cluster.Readiness;
import io.fairbuzz.server.cluster.heartbeat.NodeCapacity;
import io.fairbuzz.server.cluster.heartbeat.RoomUpdate;
import io.fairbuzz.server.cluster.map.Member;
import io.fairbuzz.server.metrics.LagMeter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LoadBalancingTest {
    private static final int CLUSTER_SIZE = 16;
    private static final int SHARE = 3_900;
    private static final int ROUND_SECONDS = 20;

    private final PlannerFixture cluster = PlannerFixture.formCluster(CLUSTER_SIZE);
    private final Random random = new Random(1);
    private int roundCount;

    LoadBalancingTest() {
        cluster.runningNodes.keySet().forEach(nodeId -> cluster.protocolVersions.put(nodeId, 3));
        cluster.runSeconds(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void placesSkewedRoomsByTheirExpectedSizesOrTokens(boolean statesSize) {
        List<Integer> sizes = listSkewedRoomSizes();
        List<String> roomIds = new ArrayList<>();
        for (int size : sizes) {
            roomIds.add(placeRoom(statesSize ? size : 0));
            if (!statesSize) {
                cluster.planner.rooms.recordUpdates(List.of(RoomUpdate.ofTokens(roomIds.getLast(), size)));
            }
        }
        IntStream.range(0, sizes.size()).forEach(index -> seatPlayers(roomIds.get(index), sizes.get(index)));

        assertThat(computeMaxShareRatio()).isLessThan(1.03);
    }

    @Test
    void movesTheExcessOfRoomsThatWereAllCreatedEmpty() {
        List<Integer> sizes = new ArrayList<>(listSkewedRoomSizes());
        Collections.shuffle(sizes, random);
        sizes.forEach(size -> seatPlayers(placeRoom(0), size));
        assertThat(computeMaxShareRatio()).isGreaterThan(1.15);

        cluster.runSeconds(ROUND_SECONDS);

        assertThat(computeMaxShareRatio()).isLessThan(1.15);
        assertThat(computeLocalFraction()).isGreaterThan(0.95);
        assertNoFurtherMoves();
    }

    @Test
    void countsATokenAndItsSeatOnce() {
        String roomId = placeRoom(0);
        cluster.planner.rooms.recordUpdates(List.of(RoomUpdate.ofTokens(roomId, 1_000)));
        for (int shard : cluster.map.shardIds) {
            cluster.addPlayers(getLeader(shard), shard, shard == RoomIds.parseShard(roomId) ? 1_000 : 1_500);
        }
        cluster.runSeconds(1);

        assertThat(RoomIds.parseShard(placeRoom(10))).isEqualTo(RoomIds.parseShard(roomId));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void endsAReservationAtItsReleaseOrExpiry(boolean releases) {
        String roomId = placeRoom(5_000);
        assertThat(placeSmallRooms()).doesNotContain(RoomIds.parseShard(roomId));

        if (releases) {
            cluster.planner.rooms.recordUpdates(List.of(RoomUpdate.ofRelease(roomId)));
        } else {
            cluster.runSeconds((int) (ShardLoadPredictor.RESERVATION_MILLIS / 1000) + 1);
        }

        assertThat(placeSmallRooms()).containsExactlyInAnyOrderElementsOf(cluster.map.shardIds);
    }

    @Test
    void returnsPlayersToTheirPrimariesAtALimitedPaceAlthoughEveryNodeIsFull() {
        fillNodesWithRemotePlayers();

        cluster.runSeconds(6);
        assertThat(cluster.movedPlayerCount).isEqualTo(CLUSTER_SIZE * NodeCapacity.MAX_MOVE_COUNT);
        cluster.runSeconds(ROUND_SECONDS);

        assertThat(computeLocalFraction()).isEqualTo(1);
        assertThat(cluster.movedPlayerCount).isEqualTo(CLUSTER_SIZE * SHARE);
    }

    @Test
    void leavesALargeRoomSpread() {
        cluster.runningNodes.keySet().forEach(nodeId -> cluster.addPlayers(nodeId, 0, SHARE));

        cluster.runSeconds(ROUND_SECONDS);

        assertThat(computeMaxShareRatio()).isLessThan(1.15);
        assertNoFurtherMoves();
    }

    @Test
    void givesTheNodeOfALargeRoomsPrimaryFewerConnections() {
        cluster.runningNodes.keySet().forEach(nodeId -> cluster.addPlayers(nodeId, 0, SHARE));

        cluster.runSeconds(ROUND_SECONDS);

        assertThat(cluster.countPlayers(getLeader(0))).isBetween(500, SHARE / 4);
    }

    @Test
    void movesNobodyDuringAMassJoin() {
        for (int second = 0; second < 10; second++) {
            cluster.addPlayers(getLeader(0), 0, 1_000);
            cluster.runSeconds(1);
        }

        assertThat(cluster.movedPlayerCount).isZero();
    }

    @Test
    void movesNobodyDuringAMassJoinThatHandshakesLimit() {
        fillNodesWithRemotePlayers();
        for (int second = 0; second < 30; second++) {
            cluster.map.shardIds.forEach(shard -> cluster.addPlayers(getLeader(shard), shard, 40));
            cluster.runSeconds(1);
        }

        assertThat(cluster.movedPlayerCount).isZero();
    }

    @Test
    void movesNobodyToANodeThatDelaysJoins() {
        fillNodesWithRemotePlayers();
        cluster.busyNodeIds = Set.of(getLeader(0));

        cluster.runSeconds(3 * ROUND_SECONDS);

        assertThat(cluster.movedPlayerCount).isPositive();
        assertThat(cluster.getConnections(getLeader(0))).doesNotContainKey(0);
    }

    @Test
    void movesNobodyWhileHalfOfTheNodesDelayJoinsAndAfterwardAtTheirPace() {
        cluster.runningNodes
                .keySet()
                .forEach(nodeId -> cluster.capacities.put(
                        nodeId, new NodeCapacity(20_000, 1, NodeCapacity.computeMaxMoveCount(1, true))));
        fillNodesWithRemotePlayers();
        cluster.busyNodeIds = Set.of("n1", "n2", "n3", "n4", "n5", "n6", "n7", "n8");
        cluster.runSeconds(ROUND_SECONDS);
        assertThat(cluster.movedPlayerCount).isZero();

        cluster.busyNodeIds = Set.of();
        cluster.runSeconds(11);

        assertThat(cluster.movedPlayerCount).isEqualTo(CLUSTER_SIZE * 300);
    }

    @Test
    void movesNobodyWhileTheLostNodesPlayersReplaceTheirStandbys() {
        fillNodes();
        cluster.runSeconds(6);
        cluster.runningNodes.remove(getLeader(1));
        cluster.runSeconds(2);

        cluster.getConnections(getLeader(4)).replaceAll((_, _) -> SHARE * 3 / 4);
        cluster.addPlayers(getLeader(5), 4, SHARE / 4);
        cluster.runSeconds(16);
        assertThat(cluster.movedPlayerCount).isZero();

        cluster.runSeconds(ROUND_SECONDS);
        assertThat(cluster.movedPlayerCount).isPositive();
    }

    @Test
    void refillsHalfOfARestartedNodeWhileAllOthersDelayJoins() {
        cluster.map.shardIds.forEach(shard -> cluster.addPlayers(getLeader(Math.max(1, shard)), shard, SHARE));
        cluster.busyNodeIds = cluster.runningNodes.keySet().stream()
                .filter(nodeId -> !nodeId.equals(getLeader(0)))
                .collect(Collectors.toSet());

        cluster.runSeconds(ROUND_SECONDS);

        int playerCount = cluster.countPlayers(getLeader(0));
        assertThat(playerCount).isGreaterThan(SHARE / 2).isLessThanOrEqualTo(2 * NodeCapacity.MAX_MOVE_COUNT);
        cluster.runSeconds(ROUND_SECONDS);
        assertThat(cluster.countPlayers(getLeader(0))).isEqualTo(playerCount);
    }

    @Test
    void keepsAllSharesInAnOverloadedClusterWithScatteredLags() {
        fillNodes();

        playRounds(20, _ -> 50 + random.nextInt(250) + random.nextInt(3) / 2 * random.nextInt(400));

        assertThat(cluster.movedPlayerCount).isZero();
    }

    @Test
    void relievesAnExtremelySlowNodeOfAnOverloadedCluster() {
        fillNodes();

        playRounds(3, nodeId -> nodeId.equals("n5") ? 2_000 : 200);

        assertThat(cluster.countPlayers("n5")).isLessThan(SHARE / 2);
    }

    @Test
    void relievesOnlyTheSlowestEighthOfTheNodes() {
        fillNodes();
        Map<String, Integer> lagsByNode = Map.of("n1", 60, "n2", 90, "n3", 70, "n4", 95, "n5", 80);

        playRounds(6, nodeId -> lagsByNode.getOrDefault(nodeId, 20));

        assertThat(cluster.map.members)
                .filteredOn(member -> member.slowLevel() > 0)
                .map(Member::nodeId)
                .containsExactly("n2", "n4");
    }

    @Test
    void slightlySlowNodesDoNotPreventTheReliefOfAStarvedOne() {
        fillNodes();
        playRounds(3, nodeId -> Map.of("n2", 60, "n3", 60).getOrDefault(nodeId, 20));

        playRounds(3, nodeId -> Map.of("n1", 900, "n2", 60, "n3", 60).getOrDefault(nodeId, 20));

        assertThat(cluster.map.members)
                .filteredOn(Member::isTooSlowToLead)
                .map(Member::nodeId)
                .containsExactly("n1");
    }

    @Test
    void relievesAtMostAnEighthOfTheNodesOfLeadership() {
        fillNodes();
        playRounds(3, nodeId -> Map.of("n2", 60, "n3", 60).getOrDefault(nodeId, 20));

        playRounds(6, nodeId -> Set.of("n1", "n2", "n3", "n4").contains(nodeId) ? 900 : 20);

        assertThat(cluster.map.members).filteredOn(Member::isTooSlowToLead).hasSize(2);
    }

    @Test
    void ignoresOneSlowBurstAndAnEquallySlowCluster() {
        fillNodes();

        playRounds(10, nodeId -> nodeId.equals("n5") && roundCount % 3 == 0 ? 900 : 20);
        playRounds(1, _ -> 20);
        playRounds(5, _ -> 900);

        assertThat(cluster.movedPlayerCount).isZero();
    }

    @Test
    void detectsANodeThatIsSlowInEveryOtherBurst() {
        fillNodes();

        playRounds(4, nodeId -> nodeId.equals("n5") && roundCount % 2 == 0 ? 60 : 20);

        assertThat(cluster.countPlayers("n5")).isLessThan(2 * SHARE / 3);
    }

    @Test
    void givesASlowNodeFewerPlayersAndRetriesItEverLessOften() {
        fillNodes();
        ToIntFunction<String> lagModel =
                nodeId -> nodeId.equals("n5") && cluster.countPlayers(nodeId) > 0.65 * SHARE ? 85 : 20;

        playRounds(3, lagModel);
        assertThat(lagModel.applyAsInt("n5")).isEqualTo(20);
        assertThat(cluster.map.shardIds.stream().map(this::getLeader)).contains("n5");
        playRounds(180, lagModel);
        int slowRoundCount = 0;
        for (int round = 0; round < 180; round++) {
            slowRoundCount += lagModel.applyAsInt("n5") > 20 ? 1 : 0;
            playRounds(1, lagModel);
        }

        assertThat(slowRoundCount).isLessThanOrEqualTo(2);
    }

    @Test
    void relievesAVerySlowNodeOfLeadershipUntilItHasRecovered() {
        fillNodes();

        playRounds(3, nodeId -> nodeId.equals("n1") ? 900 : 20);

        assertThat(cluster.map.getAssignments())
                .noneMatch(group -> group.replicas().getFirst().equals("n1"));
        assertThat(cluster.countPlayers("n1")).isLessThan(SHARE / 5);
        assertThat(cluster.getStatus().risks()).singleElement().asString().startsWith("Node n1 was far slower");
        assertThat(cluster.getStatus().nodes().getFirst().lagMs()).isEqualTo(900);
        assertThat(cluster.getStatus().nodes().getFirst().sharePercent()).isEqualTo(10);

        playRounds(52, _ -> 20);

        assertThat(cluster.countPlayers("n1")).isEqualTo(SHARE);
        assertThat(computeLocalFraction()).isEqualTo(1);
        assertThat(cluster.getStatus().risks()).isEmpty();
    }

    @Test
    void keepsAnAddedNodeUnreadyUntilItHasAShard() {
        cluster.addNodes(1, Integer.MAX_VALUE, 1);
        cluster.protocolVersions.put("n17", 3);

        cluster.runSeconds(1);
        assertThat(Readiness.isAwaitingShard("n17", cluster.config, cluster.map))
                .isTrue();
        assertThat(Readiness.isAwaitingShard("n1", cluster.config, cluster.map)).isFalse();
        cluster.runSeconds(3);
        assertThat(Readiness.isAwaitingShard("n17", cluster.config, cluster.map))
                .isFalse();
    }

    @Test
    void reportsSlowDisks() {
        cluster.logSyncMillis = 1_300;
        cluster.runSeconds(1);

        assertThat(cluster.getStatus().risks()).hasSize(CLUSTER_SIZE).allMatch(risk -> risk.contains("takes 1300 ms"));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void reportsAZoneThatHoldsAMajority(int zoneCount) {
        PlannerFixture zoned = new PlannerFixture(3, 3, List.of(), 1);
        zoned.addNodes(3, 3, zoneCount);
        zoned.runSeconds(10);

        assertThat(zoned.getStatus().risks())
                .hasSize(zoneCount == 2 ? 1 : 0)
                .allMatch(risk -> risk.startsWith("The loss of zone z0 would leave 4 of 4"));
    }

    private static List<Integer> listSkewedRoomSizes() {
        return IntStream.rangeClosed(1, 400)
                .mapToObj(rank -> (int) (1_600 / Math.sqrt(rank)))
                .toList();
    }

    private String placeRoom(int expectedPlayerCount) {
        return cluster.planner.rooms.placeRoom(
                cluster.map, new PlacementRequest(expectedPlayerCount, cluster.map.nextShardId, List.of()), random);
    }

    private List<Integer> placeSmallRooms() {
        return Stream.generate(() -> RoomIds.parseShard(placeRoom(1)))
                .limit(CLUSTER_SIZE)
                .toList();
    }

    private void seatPlayers(String roomId, int playerCount) {
        cluster.addPlayers(getLeader(RoomIds.parseShard(roomId)), RoomIds.parseShard(roomId), playerCount);
    }

    private void fillNodes() {
        cluster.map.shardIds.forEach(shard -> cluster.addPlayers(getLeader(shard), shard, SHARE));
    }

    private void fillNodesWithRemotePlayers() {
        cluster.map.shardIds.forEach(shard -> cluster.addPlayers(getLeader((shard + 1) % CLUSTER_SIZE), shard, SHARE));
    }

    private void playRounds(int count, ToIntFunction<String> lagMillis) {
        for (int round = 0; round < count; round++) {
            roundCount++;
            for (String nodeId : cluster.runningNodes.keySet()) {
                cluster.lags.put(nodeId, new LagMeter.Sample(roundCount, lagMillis.applyAsInt(nodeId)));
            }
            cluster.runSeconds(ROUND_SECONDS);
        }
    }

    private void assertNoFurtherMoves() {
        cluster.movedPlayerCount = 0;
        cluster.runSeconds(3 * ROUND_SECONDS);
        assertThat(cluster.movedPlayerCount).isZero();
    }

    private String getLeader(int shard) {
        return cluster.map.getHosts(shard).getFirst();
    }

    private double computeMaxShareRatio() {
        var counts = cluster.runningNodes.keySet().stream()
                .mapToInt(cluster::countPlayers)
                .summaryStatistics();
        return counts.getMax() / counts.getAverage();
    }

    private double computeLocalFraction() {
        return cluster.map.shardIds.stream()
                        .mapToDouble(shard ->
                                cluster.getConnections(getLeader(shard)).getOrDefault(shard, 0))
                        .sum()
                / cluster.map.shardIds.stream().mapToInt(cluster::countSeats).sum();
    }
}
