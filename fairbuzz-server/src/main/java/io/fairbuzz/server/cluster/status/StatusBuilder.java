package io.fairbuzz.server.cluster.status;

import io.fairbuzz.protocol.cluster.ClusterStatus;
import io.fairbuzz.protocol.cluster.ClusterStatus.NodeStatus;
import io.fairbuzz.protocol.cluster.ClusterStatus.ReplicaStatus;
import io.fairbuzz.protocol.cluster.ClusterStatus.ShardStatus;
import io.fairbuzz.server.cluster.heartbeat.Heartbeat;
import io.fairbuzz.server.cluster.heartbeat.Heartbeat.ReplicaReport;
import io.fairbuzz.server.cluster.heartbeat.HeartbeatTable;
import io.fairbuzz.server.cluster.map.Assignment;
import io.fairbuzz.server.cluster.map.ClusterMap;
import io.fairbuzz.server.cluster.map.Member;
import io.fairbuzz.server.cluster.planning.ReplicaPlacer;
import io.fairbuzz.server.config.ClusterConfig;
import io.fairbuzz.server.metrics.LagMeter;
import io.fairbuzz.server.transport.ProtocolVersions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Combines a map and the current reports of its members into one {@link ClusterStatus}. */
public final class StatusBuilder {
    private final ClusterMap map;
    private final HeartbeatTable heartbeats;
    private final Set<String> unreachableNodeIds;
    private final @Nullable String controlLeader;
    private final List<String> risks = new ArrayList<>();
    private final Map<String, Integer> replicaCounts = new HashMap<>();
    private final Map<String, Integer> leaderCounts = new HashMap<>();

    private final MajorityRisks majorityRisks = new MajorityRisks(this::isSilent);

    private StatusBuilder(ClusterMap map, NodeReports reports, @Nullable String controlLeader) {
        this.map = map;
        this.heartbeats = reports.heartbeats();
        this.unreachableNodeIds = reports.unreachableNodeIds();
        this.controlLeader = controlLeader;
    }

    public static ClusterStatus buildStatus(
            ClusterConfig config,
            ClusterMap map,
            NodeReports reports,
            @Nullable String controlLeader,
            @Nullable Long cacheAgeMillis) {
        StatusBuilder builder = new StatusBuilder(map, reports, controlLeader);
        builder.addClusterRisks(config);
        List<ShardStatus> shards = new ArrayList<>();
        List<ShardStatus> groups = new ArrayList<>();
        for (Assignment assignment : map.getAssignments()) {
            ShardStatus status = builder.describeGroup(assignment);
            groups.add(status);
            if (!assignment.isControlGroup() && !builder.isUnableToForm(assignment)) {
                builder.countShard(status);
                shards.add(status);
            }
        }
        builder.risks.addAll(0, builder.majorityRisks.listRisks());
        UnprovenDiskRisk.describeRisk(groups, builder.heartbeats).ifPresent(builder.risks::addFirst);
        List<ShardStatus> writableShards =
                shards.stream().filter(shard -> !shard.readOnly()).toList();
        long unavailableCount = writableShards.stream()
                .filter(shard -> shard.state().equals("unavailable"))
                .count();
        if (unavailableCount > 0) {
            builder.risks.addFirst("Questions cannot run in the rooms of %d of %d shards."
                    .formatted(unavailableCount, writableShards.size()));
        }
        return new ClusterStatus(
                map.clusterId,
                Math.max(map.protocolVersion, ProtocolVersions.SUPPORTED.min()),
                unavailableCount == 0 && !writableShards.isEmpty(),
                controlLeader == null,
                cacheAgeMillis,
                map.version,
                config.replicationFactor(),
                controlLeader,
                map.getHosts(Assignment.CONTROL_GROUP),
                map.members.stream().map(builder::describeNode).toList(),
                shards,
                builder.risks);
    }

    private void addClusterRisks(ClusterConfig config) {
        if (controlLeader == null) {
            risks.add("The control group has no reachable leader: no replica is rebuilt or moved.");
        }
        if (map.shardIdsForNewRooms.isEmpty()) {
            risks.add("No shard takes new rooms yet: " + map.members.size() + " of cluster.initial_node_count="
                    + config.initialNodeCount() + " nodes have joined. Start the others.");
        }
        long machineCount = ReplicaPlacer.countMachines(map.availableMembers.stream()
                .filter(member -> !isSilent(member.nodeId()))
                .toList());
        if (machineCount < config.replicationFactor()) {
            risks.add("The available machine count " + machineCount + " is below the replication factor "
                    + config.replicationFactor() + ". Start or add nodes on other machines.");
        }
        if (config.replicationFactor() == 1) {
            risks.add(
                    "The replication factor is 1: the loss of one disk loses rulings. Use three nodes and cluster.replication_factor=3 for games that matter.");
        }
        if (map.members.stream().map(Member::zone).distinct().count() > 1) {
            addZoneRisks();
        }
        HeadroomRisks.describeRisk(map.members, heartbeats).ifPresent(risks::add);
        map.members.forEach(this::addNodeRisks);
        risks.addAll(SecurityRisks.listRisks(map.members, heartbeats));
    }

    /** Several zone labels state that the cluster is meant to survive the loss of a zone. */
    private void addZoneRisks() {
        Map<String, Integer> groupCountsByZone = new TreeMap<>();
        for (Assignment assignment : map.getAssignments()) {
            List<String> zones = assignment.replicas().stream()
                    .map(nodeId ->
                            Objects.requireNonNull(map.findMember(nodeId)).zone())
                    .toList();
            zones.stream()
                    .distinct()
                    .filter(zone -> 2 * Collections.frequency(zones, zone) >= zones.size())
                    .forEach(zone -> groupCountsByZone.merge(zone, 1, Integer::sum));
        }
        groupCountsByZone.forEach((zone, groupCount) -> risks.add(
                "The loss of zone %s would leave %d of %d replica groups without a majority. Surviving it takes nodes in three zones."
                        .formatted(zone, groupCount, map.getAssignments().size())));
    }

    private void addNodeRisks(Member member) {
        String state = findAbsenceState(member.nodeId());
        if (state != null && !state.equals("unknown") && !member.draining()) {
            risks.add("Node " + member.nodeId() + " is " + state + ". Start it, or drain it if it is lost.");
            if (heartbeats.isUpgrading(map.protocolVersion)) {
                risks.add("The upgrade waits for node " + member.nodeId() + ". Start it, or drain it if it is lost.");
            }
        }
        Heartbeat heartbeat = heartbeats.findHeartbeat(member.nodeId());
        if (heartbeat == null) {
            return;
        }
        if (member.isTooSlowToLead() && heartbeat.load().lag() != null) {
            risks.add(
                    "Node " + member.nodeId()
                            + " was far slower than the others, and has been relieved of its shards' leadership and most players. Repair and restart it, or drain it.");
        }
        if (heartbeat.load().hasSlowDisk()) {
            risks.add(
                    "The disk of node %s takes %d ms for a durable write, which delays rulings and can make requests time out. Give it a faster disk, or drain it."
                            .formatted(member.nodeId(), heartbeat.load().logSyncMillis()));
        }
        if (heartbeat.disk().isLow()) {
            risks.add(String.format(
                    Locale.ROOT,
                    "The disk of node %s has %,d of %,d MiB free. A node stops when its disk is full. Enlarge the disk, delete rooms or add nodes.",
                    member.nodeId(),
                    heartbeat.disk().freeBytes() >> 20,
                    heartbeat.disk().totalBytes() >> 20));
        }
        if (heartbeat.replicas().stream().anyMatch(ReplicaReport::lacksWatermark)) {
            risks.add(
                    "Node " + member.nodeId()
                            + " cannot write its watermarks, so a restart of its process while another node is down would stop their shards. Give it a writable tmpfs at /dev/shm, and restart it.");
        }
        for (String followerId : heartbeat.unreachableFollowerIds()) {
            if (findAbsenceState(followerId) == null) {
                risks.add(
                        "Node %s cannot reach node %s, so a group that they share may be unable to replace its leader. Repair the network between them."
                                .formatted(member.nodeId(), followerId));
            }
        }
        for (ReplicaReport report : heartbeat.replicas()) {
            if (!report.disagreeingNodes().isEmpty()) {
                risks.add(
                        "The replica of %s on node %s differs from that on %s. Start the node that differs from the others with an empty data directory."
                                .formatted(
                                        Assignment.describeGroup(report.shard()),
                                        member.nodeId(),
                                        String.join(" and ", report.disagreeingNodes())));
            }
        }
    }

    /** Returns null if the node has just reported that it runs. */
    private @Nullable String findAbsenceState(String nodeId) {
        Heartbeat heartbeat = heartbeats.findHeartbeat(nodeId);
        if (heartbeat != null) {
            return heartbeat.member().live() ? null : "down";
        } else if (!map.isLive(nodeId)) {
            return "down";
        }
        return unreachableNodeIds.contains(nodeId) ? "unreachable" : "unknown";
    }

    /** Returns whether the node is known not to respond. One that is shutting down still does. */
    private boolean isSilent(String nodeId) {
        return heartbeats.findHeartbeat(nodeId) == null && !"unknown".equals(findAbsenceState(nodeId));
    }

    /** Such a shard has no room, so it appears only as a risk, and no backup waits for it. */
    private boolean isUnableToForm(Assignment assignment) {
        return !assignment.isPermanent()
                && assignment.replicas().stream().anyMatch(nodeId -> isSilent(nodeId) || !map.isLive(nodeId));
    }

    private ShardStatus describeGroup(Assignment assignment) {
        String leader = heartbeats.findLeader(assignment);
        long highestIndex = assignment.getHosts().stream()
                .map(nodeId -> heartbeats.findReplica(nodeId, assignment.shard()))
                .mapToLong(report -> report == null ? 0 : report.appliedIndex())
                .max()
                .orElse(0);
        List<ReplicaStatus> replicas = new ArrayList<>();
        for (String nodeId : assignment.getHosts()) {
            ReplicaReport report = heartbeats.findReplica(nodeId, assignment.shard());
            String role = nodeId.equals(leader) ? "leader" : describeRole(assignment, nodeId, report, leader != null);
            replicas.add(new ReplicaStatus(nodeId, role, report == null ? null : highestIndex - report.appliedIndex()));
        }
        String state = assessGroup(assignment, leader, replicas);
        return new ShardStatus(
                assignment.shard(),
                state,
                leader,
                assignment.readOnly(),
                heartbeats.getSeatCount(assignment),
                replicas);
    }

    private String describeRole(
            Assignment assignment, String nodeId, @Nullable ReplicaReport report, boolean hasLeader) {
        String absenceState = findAbsenceState(nodeId);
        if (absenceState != null) {
            return absenceState;
        } else if (!assignment.replicas().contains(nodeId)) {
            return "joining";
        } else if (report == null) {
            return "unknown";
        }
        if (report.recovering()) {
            return "recovering";
        }
        return hasLeader && report.leaderless() ? "unreachable" : "follower";
    }

    /** Returns the group's state and adds its risks. */
    private String assessGroup(Assignment assignment, @Nullable String leader, List<ReplicaStatus> replicas) {
        String name = assignment.isControlGroup() ? "The control group" : "Shard " + assignment.shard();
        List<Member> members = assignment.replicas().stream()
                .map(nodeId -> Objects.requireNonNull(map.findMember(nodeId)))
                .toList();
        if (ReplicaPlacer.countMachines(members) < members.size()) {
            risks.add(name + " has two replicas on one machine. Add a node on another machine.");
        }
        if (assignment.replicas().stream().map(this::findAbsenceState).anyMatch("unknown"::equals)) {
            return "unknown";
        }
        List<String> problems = replicas.stream()
                .filter(replica ->
                        List.of("down", "unreachable", "unknown", "recovering").contains(replica.role()))
                .map(replica -> replica.nodeId() + " is " + replica.role())
                .toList();
        String detail = problems.isEmpty() ? "." : ": " + String.join(", ", problems) + ".";
        ReplicaReport leaderReport = heartbeats.findReplica(leader, assignment.shard());
        int memberCount = leaderReport == null || leaderReport.memberCount() == 0
                ? members.size()
                : Math.min(members.size(), leaderReport.memberCount());
        // A move can add its members one by one. Only a member catches up.
        List<String> joinedIds = assignment.getHosts().stream()
                .filter(nodeId -> leader != null && !assignment.replicas().contains(nodeId))
                .filter(nodeId -> {
                    ReplicaReport report = heartbeats.findReplica(nodeId, assignment.shard());
                    return report != null && report.isReplicating();
                })
                .toList();
        majorityRisks.addGroup(assignment, memberCount, joinedIds.size(), replicas);
        long silentCount = assignment.replicas().stream().filter(this::isSilent).count();
        if (leader == null || 2 * (members.size() + joinedIds.size() - silentCount) <= memberCount) {
            risks.add(name + (leader == null ? " has no leader" : " has no majority") + detail);
            return "unavailable";
        } else if (!problems.isEmpty()) {
            risks.add(name + " is below full replication" + detail);
            return "degraded";
        }
        return assignment.move() == null ? "healthy" : "moving";
    }

    private void countShard(ShardStatus status) {
        status.replicas().forEach(replica -> replicaCounts.merge(replica.nodeId(), 1, Integer::sum));
        if (status.leader() != null) {
            leaderCounts.merge(status.leader(), 1, Integer::sum);
        }
    }

    private static int countRemotePlayers(Heartbeat heartbeat) {
        Map<Integer, Integer> playerCounts = new HashMap<>(heartbeat.load().playerCounts());
        heartbeat.replicas().stream()
                .filter(ReplicaReport::leader)
                .forEach(report -> playerCounts.remove(report.shard()));
        return playerCounts.values().stream().mapToInt(Integer::intValue).sum();
    }

    private NodeStatus describeNode(Member member) {
        String nodeId = member.nodeId();
        Heartbeat heartbeat = heartbeats.findHeartbeat(nodeId);
        int replicaCount = replicaCounts.getOrDefault(nodeId, 0);
        int playerCount = heartbeat == null ? 0 : heartbeat.playerCount();
        boolean empty = replicaCount == 0
                && !map.getHosts(Assignment.CONTROL_GROUP).contains(nodeId)
                && (heartbeat == null ? !member.live() : playerCount == 0);
        String absenceState = findAbsenceState(nodeId);
        String state;
        if (member.draining() && empty) {
            state = "drained";
        } else if (absenceState != null) {
            state = absenceState;
        } else if (member.draining()) {
            state = "draining";
        } else {
            state = heartbeat != null && heartbeat.ready() ? "up" : "starting";
        }
        LagMeter.Sample lag = heartbeat == null ? null : heartbeat.load().lag();
        return new NodeStatus(
                nodeId,
                member.httpUrl(),
                member.machine(),
                member.zone(),
                state,
                replicaCount,
                leaderCounts.getOrDefault(nodeId, 0),
                playerCount,
                heartbeat == null ? null : heartbeat.disk().freeBytes(),
                heartbeat == null ? null : heartbeat.disk().totalBytes(),
                heartbeat == null ? null : countRemotePlayers(heartbeat),
                lag == null ? null : lag.lagMillis(),
                (int) Math.round(100 * member.getWeight()));
    }
}
