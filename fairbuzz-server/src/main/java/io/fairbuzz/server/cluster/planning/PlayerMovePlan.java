package io.fairbuzz.server.cluster.planning;

import io.fairbuzz.server.cluster.heartbeat.Heartbeat;
import io.fairbuzz.server.cluster.heartbeat.HeartbeatTable;
import io.fairbuzz.server.cluster.heartbeat.LoadReport;
import io.fairbuzz.server.cluster.heartbeat.PlayerMove;
import io.fairbuzz.server.cluster.map.Assignment;
import io.fairbuzz.server.cluster.map.ClusterMap;
import io.fairbuzz.server.cluster.map.ClusterView;
import io.fairbuzz.server.cluster.map.Member;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;

/**
 * One step towards the placement in which each player is connected to their room's primary, unless that node would
 * exceed its share of all connections. A remote player costs CPU time on two nodes, so a node may exceed its share a
 * little.
 */
final class PlayerMovePlan {
    /** A node takes players up to this multiple of its share. */
    private static final double TARGET_RATIO = 1.08;

    /** A node gives players away only above this multiple of its target, so that no move is undone by the next plan. */
    private static final double EXCESS_RATIO = 1.04;

    /** A node of full weight serves this many players without a queue, however few the others have. */
    private static final int MIN_TARGET_COUNT = 512;

    private static final class NodeLoad {
        final Member member;

        /** The movable connections of this node, and those on other nodes whose shard it leads. */
        final List<Group> groups = new ArrayList<>();

        final List<Group> remoteGroups = new ArrayList<>();

        final int lagMillis;
        final int maxJoinCount;

        /** The connection count after the planned moves. */
        int playerCount;

        int targetCount;
        int joinCount;

        NodeLoad(Member member, Heartbeat report, int maxJoinCount) {
            this.member = member;
            this.playerCount = report.playerCount();
            this.lagMillis = report.load().getLagMillis();
            this.maxJoinCount = maxJoinCount;
        }

        /** A remote player adds work, so a node that lags takes one only from a node that lags far more. */
        int getFreeCount(NodeLoad source) {
            return lagMillis > Math.max(LoadReport.MAX_SPARE_LAG_MILLIS, source.lagMillis / 2)
                    ? 0
                    : Math.min(targetCount - playerCount, maxJoinCount - joinCount);
        }
    }

    /** One gateway's movable connections on one shard. */
    private static final class Group {
        final int shard;
        final NodeLoad gateway;
        final NodeLoad primary;
        int playerCount;

        Group(int shard, NodeLoad gateway, NodeLoad primary, int playerCount) {
            this.shard = shard;
            this.gateway = gateway;
            this.primary = primary;
            this.playerCount = playerCount;
        }

        boolean isLocal() {
            return gateway == primary;
        }
    }

    private final Map<String, NodeLoad> nodes = new LinkedHashMap<>();
    private final Map<String, List<PlayerMove>> movesByGateway = new HashMap<>();

    private PlayerMovePlan() {}

    /** Returns the moves by the node ID of the gateway that makes them. {@code reports} are those of the nodes that take part. */
    static Map<String, List<PlayerMove>> planMoves(
            ClusterMap map,
            HeartbeatTable heartbeats,
            Map<Member, Heartbeat> reports,
            ToIntFunction<Heartbeat> getMaxJoinCount) {
        PlayerMovePlan plan = new PlayerMovePlan();
        reports.forEach((member, report) ->
                plan.nodes.put(member.nodeId(), new NodeLoad(member, report, getMaxJoinCount.applyAsInt(report))));
        reports.forEach((member, report) -> report.load().movablePlayerCounts().forEach((shard, playerCount) -> {
            Assignment assignment = map.findAssignment(shard);
            // The players of a shard whose leader is about to change stay where they are.
            if (assignment != null && assignment.getTarget().getFirst().equals(heartbeats.findLeader(assignment))) {
                plan.addGroup(shard, member.nodeId(), assignment.getTarget().getFirst(), playerCount);
            }
        }));
        plan.setTargets();
        plan.nodes.values().forEach(plan::returnPlayers);
        plan.nodes.values().forEach(plan::moveExcessPlayers);
        return plan.movesByGateway;
    }

    private void addGroup(int shard, String gatewayNodeId, String primaryNodeId, int playerCount) {
        NodeLoad gateway = nodes.get(gatewayNodeId);
        NodeLoad primary = nodes.get(primaryNodeId);
        if (gateway != null && primary != null) {
            Group group = new Group(shard, gateway, primary, playerCount);
            gateway.groups.add(group);
            if (!group.isLocal()) {
                primary.remoteGroups.add(group);
            }
        }
    }

    private void setTargets() {
        double fullShare =
                nodes.values().stream().mapToDouble(node -> node.playerCount).sum()
                        / nodes.values().stream()
                                .mapToDouble(node -> node.member.getWeight())
                                .sum();
        for (NodeLoad node : nodes.values()) {
            // A shard that is larger than a node's share also loads its primary through the other nodes.
            double surplusCount = node.remoteGroups.stream()
                            .mapToInt(group -> group.playerCount)
                            .sum()
                    - fullShare;
            double share =
                    TARGET_RATIO * fullShare - Math.max(0, surplusCount) / ClusterView.REMOTE_PLAYERS_PER_CONNECTION;
            node.targetCount = (int) (node.member.getWeight() * Math.max(MIN_TARGET_COUNT, share));
        }
    }

    /** A node's own players displace those of other shards, which {@link #moveExcessPlayers} then moves on. */
    private void returnPlayers(NodeLoad primary) {
        int foreignCount = primary.groups.stream()
                .mapToInt(group -> group.isLocal() ? 0 : group.playerCount)
                .sum();
        int freeCount = Math.min(primary.maxJoinCount, primary.targetCount - primary.playerCount + foreignCount);
        // Every gateway gets an equal part, which it fills with its smallest rooms.
        primary.remoteGroups.sort(Comparator.comparingInt(group -> group.playerCount));
        int remainingGroupCount = primary.remoteGroups.size();
        for (Group group : primary.remoteGroups) {
            freeCount -= addMove(group, primary, Math.ceilDiv(freeCount, remainingGroupCount--));
        }
    }

    private void moveExcessPlayers(NodeLoad source) {
        if (source.playerCount <= EXCESS_RATIO * source.targetCount) {
            return;
        }
        source.groups.sort(Comparator.comparing(Group::isLocal));
        for (Group group : source.groups) {
            int movedCount;
            do {
                NodeLoad receiver =
                        Collections.max(nodes.values(), Comparator.comparingInt(node -> node.getFreeCount(source)));
                movedCount = addMove(
                        group,
                        receiver,
                        Math.min(source.playerCount - source.targetCount, receiver.getFreeCount(source)));
            } while (movedCount > 0);
        }
    }

    /** Moves up to {@code maxCount} players, which may be negative, and returns their number. */
    private int addMove(Group group, NodeLoad receiver, int maxCount) {
        int count = Math.clamp(maxCount, 0, group.playerCount);
        if (count > 0) {
            group.playerCount -= count;
            group.gateway.playerCount -= count;
            receiver.playerCount += count;
            receiver.joinCount += count;
            movesByGateway
                    .computeIfAbsent(group.gateway.member.nodeId(), _ -> new ArrayList<>())
                    .add(new PlayerMove(group.shard, receiver.member.nodeId(), count, receiver == group.primary));
        }
        return count;
    }
}
