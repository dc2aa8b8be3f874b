package io.fairbuzz.server.cluster.planning;

import io.fairbuzz.server.cluster.heartbeat.Heartbeat;
import io.fairbuzz.server.cluster.heartbeat.HeartbeatTable;
import io.fairbuzz.server.cluster.heartbeat.LoadReport;
import io.fairbuzz.server.cluster.heartbeat.PlayerMove;
import io.fairbuzz.server.cluster.map.ClusterMap;
import io.fairbuzz.server.cluster.map.Member;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Decides when the control leader makes a {@link PlayerMovePlan}, and holds each gateway's moves until its next heartbeat. */
public final class PlayerBalancer {
    /** In a cluster with fewer connections, their placement makes no measurable difference. */
    static final int MIN_PLAYER_COUNT = 256;

    /** The heartbeat intervals in which moves are delivered, made and reported. An earlier plan would repeat them. */
    private static final int MOVE_INTERVAL_COUNT = 6;

    private static final int CHECK_INTERVAL_COUNT = 2;

    /** More growth than this between two checks is a mass join, during which the shares are unknown and handshakes queue. */
    private static final double MAX_GROWTH_RATIO = 1.03;

    /** The same for each node. A mass join that handshakes limit grows by far less than {@link #MAX_GROWTH_RATIO}. */
    private static final int MAX_GROWTH_PER_NODE = 16;
    /** A node is busy for this many heartbeat intervals after it has delayed joins. */
    private static final int BUSY_INTERVAL_COUNT = 8;

    /** Slows the other moves while half of the nodes are busy or lag, because a move also loads the nodes that the player leaves. */
    private static final int OVERLOADED_PACE_DIVISOR = 4;

    /** A node with under half the mean count of players has CPU time for more handshakes, and each relieves another node. */
    private static final int REFILL_PACE_FACTOR = 2;

    /** The players of a failed node replace their standbys for about this many heartbeat intervals after it is marked as down. */
    private static final int LOSS_INTERVAL_COUNT = 15;

    private final HeartbeatTable heartbeats;
    private final Set<String> nodeIdsWithPlayers = new HashSet<>();
    private final Map<String, Long> busyUntilMillisByNode = new HashMap<>();
    private final Map<String, List<PlayerMove>> undeliveredMoves = new HashMap<>();
    private long nextCheckMillis;
    private long lastPlayerCount;
    private long lossEndMillis = Long.MIN_VALUE;

    PlayerBalancer(HeartbeatTable heartbeats) {
        this.heartbeats = heartbeats;
    }

    void planDueMoves(ClusterMap map) {
        updateBusyNodes(map);
        if (heartbeats.getNowMillis() < nextCheckMillis) {
            return;
        }
        Map<Member, Heartbeat> reports = new LinkedHashMap<>();
        for (Member member : map.availableMembers) {
            Heartbeat heartbeat = heartbeats.findCurrentHeartbeat(member.nodeId());
            if (heartbeat != null && heartbeat.ready() && heartbeat.load().acceptingPlayers()) {
                reports.put(member, heartbeat);
            }
        }
        long playerCount =
                reports.values().stream().mapToLong(Heartbeat::playerCount).sum();
        undeliveredMoves.clear();
        boolean massJoin = playerCount > MAX_GROWTH_RATIO * lastPlayerCount
                || playerCount - lastPlayerCount > (long) MAX_GROWTH_PER_NODE * reports.size();
        boolean nodeLost = checkNodeLoss(map);
        if (playerCount >= MIN_PLAYER_COUNT && !massJoin) {
            Set<String> busyNodeIds = findBusyNodeIds(reports.values(), playerCount, nodeLost);
            int paceDivisor = isOverloaded(reports.values()) ? OVERLOADED_PACE_DIVISOR : 1;
            undeliveredMoves.putAll(PlayerMovePlan.planMoves(
                    map,
                    heartbeats,
                    reports,
                    report -> busyNodeIds.contains(report.member().nodeId())
                            ? 0
                            : hasFewPlayers(report, reports.size(), playerCount)
                                    ? report.load().capacity().maxMoveCount() * REFILL_PACE_FACTOR
                                    : report.load().capacity().maxMoveCount() / paceDivisor));
        }
        lastPlayerCount = playerCount;
        nextCheckMillis = heartbeats.getNowMillis()
                + heartbeats.getIntervalMillis()
                        * (undeliveredMoves.isEmpty() ? CHECK_INTERVAL_COUNT : MOVE_INTERVAL_COUNT);
    }

    /** Returns whether a node with players has missed its heartbeat, or has recently been marked as down. */
    private boolean checkNodeLoss(ClusterMap map) {
        boolean heartbeatMissed = false;
        for (String nodeId : List.copyOf(nodeIdsWithPlayers)) {
            Member member = map.findMember(nodeId);
            if (member != null && !member.live()) {
                lossEndMillis = heartbeats.getNowMillis() + LOSS_INTERVAL_COUNT * heartbeats.getIntervalMillis();
            } else if (member != null && heartbeats.findCurrentHeartbeat(nodeId) == null) {
                heartbeatMissed = true;
                continue;
            }
            nodeIdsWithPlayers.remove(nodeId);
        }
        for (Member member : map.availableMembers) {
            Heartbeat heartbeat = heartbeats.findCurrentHeartbeat(member.nodeId());
            if (heartbeat != null && heartbeat.playerCount() >= MIN_PLAYER_COUNT) {
                nodeIdsWithPlayers.add(member.nodeId());
            }
        }
        return heartbeatMissed || heartbeats.getNowMillis() < lossEndMillis;
    }

    /**
     * If half of the nodes are busy, the others are close to it, except those with few players, as after a restart. The same
     * holds if {@code nodeLost}, because standbys go ahead of moves.
     */
    private Set<String> findBusyNodeIds(Collection<Heartbeat> reports, long playerCount, boolean nodeLost) {
        Set<String> nodeIds = new HashSet<>(busyUntilMillisByNode.keySet());
        if (nodeLost || 2 * nodeIds.size() >= reports.size()) {
            reports.stream()
                    .filter(report -> !hasFewPlayers(report, reports.size(), playerCount))
                    .forEach(report -> nodeIds.add(report.member().nodeId()));
        }
        return nodeIds;
    }

    private static boolean hasFewPlayers(Heartbeat report, int nodeCount, long playerCount) {
        return 2L * report.playerCount() * nodeCount <= playerCount;
    }

    private boolean isOverloaded(Collection<Heartbeat> reports) {
        long overloadedCount = reports.stream()
                .filter(report ->
                        busyUntilMillisByNode.containsKey(report.member().nodeId())
                                || report.load().getLagMillis() > LoadReport.MAX_SPARE_LAG_MILLIS)
                .count();
        return 2 * overloadedCount >= reports.size();
    }

    private void updateBusyNodes(ClusterMap map) {
        long nowMillis = heartbeats.getNowMillis();
        busyUntilMillisByNode.values().removeIf(untilMillis -> untilMillis <= nowMillis);
        for (Member member : map.availableMembers) {
            Heartbeat heartbeat = heartbeats.findHeartbeat(member.nodeId());
            if (heartbeat != null
                    && heartbeat.load().acceptingPlayers()
                    && heartbeat.load().delayingJoins()) {
                busyUntilMillisByNode.put(
                        member.nodeId(), nowMillis + BUSY_INTERVAL_COUNT * heartbeats.getIntervalMillis());
            }
        }
    }

    /** Returns each move once. The next plan replaces one that is lost. */
    public List<PlayerMove> takeMoves(String nodeId) {
        return Objects.requireNonNullElse(undeliveredMoves.remove(nodeId), List.of());
    }
}
