package io.fairbuzz.server.cluster.planning;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.protocol.cluster.ClusterJson;
import io.fairbuzz.protocol.cluster.ClusterStatus;
import io.fairbuzz.server.cluster.heartbeat.Heartbeat;
import io.fairbuzz.server.cluster.heartbeat.Heartbeat.ReplicaReport;
import io.fairbuzz.server.cluster.heartbeat.LoadReport;
import io.fairbuzz.server.cluster.heartbeat.NodeCapacity;
import io.fairbuzz.server.cluster.heartbeat.PlayerMove;
import io.fairbuzz.server.cluster.map.Assignment;
import io.fairbuzz.server.cluster.map.ClusterMap;
import io.fairbuzz.server.cluster.map.DowntimeTracker;
import io.fairbuzz.server.cluster.map.EndpointLease;
import io.fairbuzz.server.cluster.map.MapChange;
import io.fairbuzz.server.cluster.map.Member;
import io.fairbuzz.server.cluster.status.NodeReports;
import io.fairbuzz.server.cluster.status.StatusBuilder;
import io.fairbuzz.server.config.ClusterConfig;
import io.fairbuzz.server.config.HostPort;
import io.fairbuzz.server.metrics.LagMeter;
import io.fairbuzz.server.storage.DiskSpace;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** Runs a {@link MapPlanner} against model nodes that follow the map at once, and checks each resulting map. */
public final class PlannerFixture {
    public static final int REBUILD_DELAY_SECONDS = 20;

    public final Map<String, Member> runningNodes = new TreeMap<>();
    public final ClusterConfig config;
    public final Map<String, Integer> protocolVersions = new HashMap<>();
    public DiskSpace disk = new DiskSpace(50L << 30, 100L << 30);
    final Map<String, LagMeter.Sample> lags = new HashMap<>();
    public final Map<String, NodeCapacity> capacities = new HashMap<>();
    final Map<String, Long> firstMapVersions = new HashMap<>();
    Set<String> busyNodeIds = Set.of();
    public Set<String> leaderlessNodeIds = Set.of();
    public boolean lacksWatermarks;
    List<EndpointLease> endpointLeases = List.of();
    public final Map<String, List<String>> unreachableFollowerIds = new HashMap<>();
    Instant wallTime = Instant.now();
    long term = 1;
    int logSyncMillis;
    int movedPlayerCount;
    public MapPlanner planner;
    public ClusterMap map = ClusterMap.EMPTY;
    public int startedMoveCount;
    public boolean movesComplete = true;
    /** Shards that elect no leader, although their nodes may run. */
    public Set<Integer> stoppedShardIds = Set.of();
    /** Whether {@code recover} has reduced each group to its running members. */
    public boolean recovered;

    private final SplittableRandom random;
    private final Map<Integer, Integer> seatCounts = new HashMap<>();
    private final Map<String, Map<Integer, Integer>> connections = new HashMap<>();
    private final DowntimeTracker downtimes = new DowntimeTracker();
    private long nowMillis;
    private int addedNodeCount;

    public PlannerFixture(int replicationFactor, int initialNodeCount, List<Integer> readOnlyShardIds, long seed) {
        config = new ClusterConfig(
                List.of("n1", "n2", "n3"),
                List.of(),
                replicationFactor,
                initialNodeCount,
                readOnlyShardIds,
                readOnlyShardIds.isEmpty() ? 0 : 100,
                Duration.ofSeconds(REBUILD_DELAY_SECONDS),
                List.of(),
                true);
        random = new SplittableRandom(seed);
        replaceControlLeader();
    }

    /** Forms a cluster in which each node is its own machine, in one zone. */
    public static PlannerFixture formCluster(int nodeCount) {
        PlannerFixture fixture = new PlannerFixture(3, nodeCount, List.of(), 1);
        fixture.addNodes(nodeCount, Integer.MAX_VALUE, 1);
        fixture.runSeconds(10);
        return fixture;
    }

    public void replaceControlLeader() {
        planner = new MapPlanner(config, random, () -> wallTime);
        planner.heartbeats.inheritDowntimes(downtimes.getDowntimes(map));
    }

    public void addNodes(int count, int machineCount, int zoneCount) {
        for (int index = 0; index < count; index++) {
            int machine = addedNodeCount++ % machineCount;
            String nodeId = "n" + addedNodeCount;
            runningNodes.put(
                    nodeId,
                    new Member(
                            nodeId,
                            "http://" + nodeId,
                            new HostPort(nodeId, 1),
                            "m" + machine,
                            "z" + machine % zoneCount,
                            true,
                            false));
        }
    }

    public void runSeconds(int secondCount) {
        for (int second = 0; second < secondCount; second++) {
            sendHeartbeats();
            MapChange change = planner.planChange(map);
            if (change != null) {
                map = map.applyChanges(
                        List.of(ClusterJson.decodeValue(ClusterJson.encodeValue(change), MapChange.class)));
                checkInvariants();
            }
            runningNodes.keySet().forEach(this::movePlayers);
            downtimes.recordConfirmedMap(map, nowMillis, 3000);
            nowMillis += 1000;
            planner.heartbeats.advanceClock(1000);
        }
    }

    /** Returns the node's modifiable connection counts, by shard. */
    Map<Integer, Integer> getConnections(String nodeId) {
        return connections.computeIfAbsent(nodeId, _ -> new TreeMap<>());
    }

    int countPlayers(String nodeId) {
        return getConnections(nodeId).values().stream()
                .mapToInt(Integer::intValue)
                .sum();
    }

    int countSeats(int shard) {
        return seatCounts.getOrDefault(shard, 0);
    }

    public void addPlayers(String nodeId, int shard, int playerCount) {
        getConnections(nodeId).merge(shard, playerCount, Integer::sum);
        seatCounts.merge(shard, playerCount, Integer::sum);
    }

    private void movePlayers(String nodeId) {
        for (PlayerMove move : planner.players.takeMoves(nodeId)) {
            assertThat(move.playerCount()).isBetween(1, getConnections(nodeId).get(move.shard()));
            addPlayers(nodeId, move.shard(), -move.playerCount());
            addPlayers(move.nodeId(), move.shard(), move.playerCount());
            movedPlayerCount += move.playerCount();
        }
    }

    public ClusterStatus getStatus() {
        return StatusBuilder.buildStatus(config, map, new NodeReports(planner.heartbeats, Set.of()), "n1", null);
    }

    public void sendHeartbeats() {
        Map<String, List<ReplicaReport>> reports = new HashMap<>();
        for (Assignment assignment : map.getAssignments()) {
            List<String> running = assignment.replicas().stream()
                    .filter(runningNodes::containsKey)
                    .toList();
            int memberCount = recovered ? running.size() : assignment.replicas().size();
            int joinedCount = recovered
                    ? (int) assignment.getHosts().stream()
                                    .filter(runningNodes::containsKey)
                                    .count()
                            - running.size()
                    : 0;
            int requiredCount = assignment.formed() ? memberCount / 2 + 1 : memberCount;
            String leader = running.size() >= requiredCount && !stoppedShardIds.contains(assignment.shard())
                    ? running.getFirst()
                    : "";
            boolean moved = movesComplete
                    && assignment.move() != null
                    && assignment.getTarget().stream()
                            .allMatch(nodeId -> runningNodes.containsKey(nodeId)
                                    || assignment.replicas().contains(nodeId));
            for (String nodeId : assignment.getHosts()) {
                reports.computeIfAbsent(nodeId, key -> new ArrayList<>())
                        .add(new ReplicaReport(
                                assignment.shard(),
                                nodeId.equals(leader),
                                false,
                                term,
                                1,
                                countSeats(assignment.shard()),
                                moved ? assignment.move().version() : 0,
                                List.of(),
                                leaderlessNodeIds.contains(nodeId),
                                memberCount + joinedCount,
                                lacksWatermarks));
            }
        }
        runningNodes.forEach((nodeId, member) -> planner.recordHeartbeat(
                map,
                new Heartbeat(
                        member,
                        protocolVersions.getOrDefault(nodeId, 2),
                        map.version,
                        firstMapVersions.getOrDefault(nodeId, 1L),
                        true,
                        countPlayers(nodeId),
                        disk,
                        reports.getOrDefault(nodeId, List.of()),
                        new LoadReport(
                                true,
                                Map.copyOf(getConnections(nodeId)),
                                Map.copyOf(getConnections(nodeId)),
                                lags.get(nodeId),
                                logSyncMillis,
                                busyNodeIds.contains(nodeId),
                                capacities.getOrDefault(nodeId, NodeCapacity.UNKNOWN)),
                        List.of(),
                        endpointLeases,
                        unreachableFollowerIds.getOrDefault(nodeId, List.of()),
                        null)));
    }

    private void checkInvariants() {
        for (Assignment assignment : map.getAssignments()) {
            int expectedSize = assignment.isControlGroup()
                            || (assignment.readOnly() && assignment.getTarget().size() == 3)
                    ? 3
                    : config.replicationFactor();
            assertThat(assignment.getHosts()).allMatch(nodeId -> map.findMember(nodeId) != null);
            assertThat(assignment.getTarget().stream()
                            .map(nodeId -> map.findMember(nodeId).machine())
                            .distinct()
                            .count())
                    .as("machines of %s", assignment)
                    .isEqualTo(expectedSize);
            if (assignment.move() != null && assignment.move().version() == map.version) {
                startedMoveCount++;
            }
        }
    }
}
