package io.fairbuzz.server.cluster;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Decides when the control leader makes a {@link PlayerMovePlan}, and holds each gateway's moves until its next heartbeat. */
final class PlayerBalancer {
    /** In a cluster with fewer connections, their placement makes no measurable difference. */
    static final int MIN_PLAYER_COUNT = 256;

    /** The heartbeat intervals in which moves are delivered, made and reported. An earlier plan would repeat them. */
    private static final int MOVE_INTERVAL_COUNT = 6;

    private static final int CHECK_INTERVAL_COUNT = 2;

    /** More growth than this between two checks is a mass join, during which the shares are unknown and handshakes queue. */
    private static final double MAX_GROWTH_RATIO = 1.03;

    private final HeartbeatTable heartbeats;
    private final Map<String, List<PlayerMove>> undeliveredMoves = new HashMap<>();
    private long nextCheckMillis;
    private long lastPlayerCount;

    PlayerBalancer(HeartbeatTable heartbeats) {
        this.heartbeats = heartbeats;
    }

    void planDueMoves(ClusterMap map) {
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
        if (playerCount >= MIN_PLAYER_COUNT && playerCount <= MAX_GROWTH_RATIO * lastPlayerCount) {
            undeliveredMoves.putAll(PlayerMovePlan.planMoves(map, heartbeats, reports));
        }
        lastPlayerCount = playerCount;
        nextCheckMillis = heartbeats.getNowMillis()
                + heartbeats.getIntervalMillis()
                        * (undeliveredMoves.isEmpty() ? CHECK_INTERVAL_COUNT : MOVE_INTERVAL_COUNT);
    }

    /** Returns each move once. The next plan replaces one that is lost. */
    List<PlayerMove> takeMoves(String nodeId) {
        return Objects.requireNonNullElse(undeliveredMoves.remove(nodeId), List.of());
    }
}
