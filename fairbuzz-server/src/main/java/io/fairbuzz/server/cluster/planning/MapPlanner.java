package io.fairbuzz.server.cluster.planning;

import io.fairbuzz.core.codec.NodeProtocol;
import io.fairbuzz.core.model.HistoryOffsets;
import io.fairbuzz.core.model.ResetEpochs;
import io.fairbuzz.server.cluster.heartbeat.Heartbeat;
import io.fairbuzz.server.cluster.heartbeat.Heartbeat.ReplicaReport;
import io.fairbuzz.server.cluster.heartbeat.HeartbeatTable;
import io.fairbuzz.server.cluster.map.Assignment;
import io.fairbuzz.server.cluster.map.ClusterMap;
import io.fairbuzz.server.cluster.map.EndpointLease;
import io.fairbuzz.server.cluster.map.MapChange;
import io.fairbuzz.server.cluster.map.MapEditor;
import io.fairbuzz.server.cluster.map.Member;
import io.fairbuzz.server.config.ClusterConfig;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The decisions of one control leader's term: it turns heartbeats and drain requests into map changes. It has no I/O
 * or thread, and keeps nothing that a successor could not collect again.
 */
public final class MapPlanner {
    /** Shards are added and rebalanced only this long after the last member change, so that a batch counts as one. */
    static final long SETTLE_MILLIS = 3000;

    public final HeartbeatTable heartbeats = new HeartbeatTable();
    public final ShardLoadPredictor rooms = new ShardLoadPredictor(heartbeats);
    public final PlayerBalancer players = new PlayerBalancer(heartbeats);
    private final SlowNodeDetector slowNodes = new SlowNodeDetector(heartbeats);
    private final ClusterConfig config;
    private final RandomGenerator random;
    /** Accepted drain requests that the map does not show yet. */
    private final Map<String, Boolean> requestedDraining = new HashMap<>();

    /** The write IDs of the drain requests that the next change carries. */
    public final Set<String> pendingDrainWriteIds = new LinkedHashSet<>();

    /** The revocations that the next change carries, as in {@link ClusterMap#revokedKeys}. */
    public final Map<String, String> pendingRevocations = new HashMap<>();

    private final InstantSource wallClock;
    private List<EndpointLease> reportedLeases = List.of();
    private long lastMemberChangeMillis;

    public MapPlanner(ClusterConfig config, RandomGenerator random, InstantSource wallClock) {
        this.wallClock = wallClock;
        this.config = config;
        this.random = random;
    }

    /** Throws IllegalStateException if the sender may not join. */
    public void recordHeartbeat(ClusterMap map, Heartbeat heartbeat) {
        Member member = heartbeat.member();
        if (heartbeat.protocolVersion() < map.protocolVersion) {
            throw new IllegalStateException("the cluster writes protocol version " + map.protocolVersion
                    + ", but the release of node " + member.nodeId() + " reads at most " + heartbeat.protocolVersion());
        }
        Member running = findRunningMember(map, member.nodeId());
        if (running != null && !running.peerAddress().equals(member.peerAddress())) {
            throw new IllegalStateException(
                    "node.id=" + member.nodeId() + " is in use by the running node at " + running.peerAddress());
        }
        if (map.findMember(member.nodeId()) == null && map.members.size() >= ClusterConfig.MAX_NODE_COUNT) {
            throw new IllegalStateException(
                    "the cluster has its maximum of " + ClusterConfig.MAX_NODE_COUNT + " nodes");
        }
        heartbeats.recordHeartbeat(heartbeat);
        rooms.recordUpdates(heartbeat.roomUpdates());
        if (!heartbeat.endpointLeases().isEmpty()) {
            reportedLeases = mergeLeases(heartbeat.endpointLeases());
        }
    }

    private List<EndpointLease> mergeLeases(List<EndpointLease> leases) {
        return EndpointLease.mergeLeases(
                reportedLeases, leases, wallClock.instant().getEpochSecond());
    }

    /** Uses the map for a node that has not reported in this term, until its down timeout. */
    private @Nullable Member findRunningMember(ClusterMap map, String nodeId) {
        Heartbeat heartbeat = heartbeats.findHeartbeat(nodeId);
        Member member = heartbeat == null ? map.findMember(nodeId) : heartbeat.member();
        return member != null && member.live() && heartbeats.getDownMillis(nodeId) < 0 ? member : null;
    }

    /** Returns the reason for a refusal, or null if the next change will carry the request. */
    public @Nullable String requestDraining(ClusterMap map, String nodeId, boolean draining) {
        List<Member> remainingMembers = map.members.stream()
                .filter(member -> member.live() && !member.nodeId().equals(nodeId))
                .filter(member -> !requestedDraining.getOrDefault(member.nodeId(), member.draining()))
                .toList();
        long machineCount = ReplicaPlacer.countMachines(remainingMembers);
        // A group keeps its size when the setting changes.
        int requiredCount = map.getAssignments().stream()
                .mapToInt(assignment -> assignment.getTarget().size())
                .reduce(Math.max(config.replicationFactor(), config.founders().size()), Math::max);
        if (draining && machineCount < requiredCount) {
            return "draining " + nodeId + " would leave " + machineCount + " available machines, but the replicas need "
                    + requiredCount + "; add a node first";
        }
        EndpointLease lease = draining ? findDependentLease(map, nodeId, remainingMembers) : null;
        if (lease != null) {
            return "draining " + nodeId + " would leave no endpoint for player tokens that were issued with "
                    + lease.endpoints() + "; keep one of these nodes in service until "
                    + Instant.ofEpochSecond(lease.expiryEpochSeconds())
                    + ", or give those players new tokens and stop the node without a drain";
        }
        requestedDraining.put(nodeId, draining);
        return null;
    }

    /** Returns the last lease whose only endpoint in service is that of {@code nodeId}, which may be restarting. */
    private @Nullable EndpointLease findDependentLease(ClusterMap map, String nodeId, List<Member> remainingMembers) {
        Member member = map.findMember(nodeId);
        if (member == null || member.draining() || isLost(nodeId)) {
            return null;
        }
        Set<String> remainingEndpoints =
                remainingMembers.stream().map(Member::getPlayUrl).collect(Collectors.toSet());
        return mergeLeases(map.endpointLeases).stream()
                .filter(lease -> lease.endpoints().contains(member.getPlayUrl())
                        && Collections.disjoint(lease.endpoints(), remainingEndpoints))
                .findFirst()
                .orElse(null);
    }

    private boolean isLost(String nodeId) {
        return heartbeats.getTotalDownMillis(nodeId) >= config.rebuildDelay().toMillis();
    }

    /** Returns the change that should follow {@code base}, or null if there is none. */
    public @Nullable MapChange planChange(ClusterMap base) {
        heartbeats.setHeartbeatInterval(Heartbeat.computeIntervalMillis(config, base));
        MapEditor map = new MapEditor(base);
        updateMembers(base, map);
        if (base.version == 0) {
            if (!map.members.keySet().containsAll(config.founders()) || heartbeats.hasReportedMap()) {
                return null;
            }
            addFoundingGroups(map);
        }
        map.endpointLeases = mergeLeases(base.endpointLeases);
        pendingRevocations.keySet().removeAll(base.revokedKeys.keySet());
        map.addedRevokedKeys.putAll(pendingRevocations);
        recordProgress(map);
        raiseProtocolVersion(map);
        recordFounderAddresses(map);
        updateShardsPerNode(map);
        balanceLoad(base, map);
        Set<String> lostNodeIds =
                map.members.keySet().stream().filter(this::isLost).collect(Collectors.toSet());
        ReplicaPlacer placer = new ReplicaPlacer(map, heartbeats, random);
        placer.repairGroups(lostNodeIds);
        boolean settled = heartbeats.getNowMillis() - lastMemberChangeMillis >= SETTLE_MILLIS;
        boolean hasCreatedShards = map.nextShardId > config.firstShardId();
        if (hasCreatedShards ? settled : map.members.size() >= config.initialNodeCount()) {
            placer.addShards(config.replicationFactor());
        }
        placer.growRestoredShards(config.replicationFactor());
        if (settled) {
            placer.rebalanceGroups();
            new LeaderBalancer(map).balanceLeaders();
        }
        removeUnusedMembers(map, lostNodeIds);
        return map.computeChange(base.version == 0 ? HexFormat.of().toHexDigits(random.nextLong()) : base.clusterId);
    }

    /**
     * Returns the first change after a recovery of the control group, or null while a node may hold a newer map than {@code
     * cached}. Every cached map was committed, so the change adopts it. It skips the versions and shard IDs that the lost history
     * may have issued to nodes that are down.
     */
    public @Nullable MapChange planEpochStart(ClusterMap base, ClusterMap cached, long epoch) {
        heartbeats.setHeartbeatInterval(Heartbeat.computeIntervalMillis(config, cached));
        Set<String> nodeIds = new HashSet<>();
        cached.members.forEach(member -> nodeIds.add(member.nodeId()));
        heartbeats.getNodeIds().forEach(nodeIds::add);
        for (String nodeId : nodeIds) {
            Heartbeat heartbeat = heartbeats.findHeartbeat(nodeId);
            if (heartbeat == null ? heartbeats.getDownMillis(nodeId) < 0 : heartbeat.mapVersion() > cached.version) {
                return null;
            }
        }
        int nextShardId = cached.hasWritableShards()
                ? HistoryOffsets.generateFirstShardId(cached.nextShardId, random)
                : cached.nextShardId;
        return cached.createChangeFrom(base, Math.max(epoch * ResetEpochs.LENGTH, cached.version + 1), nextShardId);
    }

    private void balanceLoad(ClusterMap base, MapEditor map) {
        rooms.refreshLoads(base);
        if (config.rebalancesPlayers()) {
            slowNodes.updateLevels(map);
            players.planDueMoves(base);
        } else {
            map.members.replaceAll((_, member) -> member.withSlowLevel(0));
        }
    }

    /** A member that is down may return with its old release, so it prevents the change until it is removed. */
    private void raiseProtocolVersion(MapEditor map) {
        int commonVersion = map.members.keySet().stream()
                .map(heartbeats::findHeartbeat)
                .mapToInt(heartbeat -> heartbeat == null ? 0 : heartbeat.protocolVersion())
                .min()
                .orElse(0);
        map.protocolVersion = Math.max(map.protocolVersion, commonVersion);
    }

    /** No shard is ever removed, so a silent member, which may be small, prevents the change. */
    private void updateShardsPerNode(MapEditor map) {
        int shardCount = map.members.keySet().stream()
                .map(heartbeats::findHeartbeat)
                .mapToInt(heartbeat ->
                        heartbeat == null ? 0 : heartbeat.load().capacity().shardCount())
                .min()
                .orElse(0);
        if (shardCount > 0) {
            map.shardsPerNode = shardCount;
        }
    }

    /** The seeds supply the address of a founder that an earlier release has removed. */
    private void recordFounderAddresses(MapEditor map) {
        if (map.protocolVersion < NodeProtocol.VERSION_5) {
            return;
        }
        config.seeds().forEach(seed -> map.founderAddresses.putIfAbsent(seed.nodeId(), seed.peerAddress()));
        map.founderAddresses.keySet().retainAll(config.founders());
        config.founders().stream()
                .filter(map.members::containsKey)
                .forEach(nodeId ->
                        map.founderAddresses.put(nodeId, map.getMember(nodeId).peerAddress()));
    }

    private void addFoundingGroups(MapEditor map) {
        map.nextShardId = config.firstShardId();
        map.putAssignment(Assignment.createUnformed(Assignment.CONTROL_GROUP, config.founders(), false)
                .withFormed());
        for (int shard : config.readOnlyShardIds()) {
            map.putAssignment(Assignment.createUnformed(shard, config.founders(), true));
        }
    }

    private void updateMembers(ClusterMap base, MapEditor map) {
        for (Member member : base.members) {
            if (member.live() && heartbeats.getDownMillis(member.nodeId()) >= 0) {
                map.putMember(member.withLive(false));
            }
        }
        for (String nodeId : heartbeats.getNodeIds()) {
            Heartbeat heartbeat = heartbeats.findHeartbeat(nodeId);
            if (heartbeat != null && heartbeats.hasReportedRecently(nodeId)) {
                Member previous = base.findMember(nodeId);
                Long removalVersion = map.drainTombstones.remove(nodeId);
                // A process without a map from before the removal has an empty disk, and so is a new node.
                boolean wasDrained = removalVersion != null
                        && heartbeat.mapVersion() > 0
                        && heartbeat.firstMapVersion() < removalVersion;
                // A node that was down may have been repaired, so its speed is measured afresh.
                map.putMember(heartbeat
                        .member()
                        .withDraining(previous == null ? wasDrained : previous.draining())
                        .withSlowLevel(previous != null && previous.live() ? previous.slowLevel() : 0));
            }
        }
        requestedDraining.entrySet().removeIf(request -> {
            Member member = base.findMember(request.getKey());
            if (member == null && request.getValue()) {
                map.addDrainTombstone(request.getKey());
            } else if (member == null) {
                map.drainTombstones.remove(request.getKey());
            }
            return member == null || member.draining() == request.getValue();
        });
        base.drainWriteIds.forEach(pendingDrainWriteIds::remove);
        map.addDrainWriteIds(pendingDrainWriteIds);
        requestedDraining.forEach(
                (nodeId, draining) -> map.putMember(map.getMember(nodeId).withDraining(draining)));
        if (!base.members.equals(List.copyOf(map.members.values()))) {
            lastMemberChangeMillis = heartbeats.getNowMillis();
        }
    }

    /** Records the groups that have formed and the moves that have completed. */
    private void recordProgress(MapEditor map) {
        for (Assignment assignment : map.listAssignments()) {
            Assignment.Move move = assignment.move();
            if (!assignment.formed() && heartbeats.findLeader(assignment) != null) {
                map.putAssignment(assignment.withFormed());
            } else if (move != null) {
                ReplicaReport report = heartbeats.findReplica(heartbeats.findLeader(assignment), assignment.shard());
                if (report != null
                        && report.completedMoveVersion() == move.version()
                        && hasRecoveredJoiners(assignment)) {
                    map.putAssignment(assignment.withReplicas(move.target()));
                }
            }
        }
    }

    /** The replaced replica keeps its data until its replacement can serve. */
    private boolean hasRecoveredJoiners(Assignment assignment) {
        return assignment.getTarget().stream()
                .filter(nodeId -> !assignment.replicas().contains(nodeId))
                .map(nodeId -> heartbeats.findReplica(nodeId, assignment.shard()))
                .allMatch(report -> report != null && report.isReplicating());
    }

    /** Removes the lost nodes that hold nothing. During an upgrade, it removes only drained ones, because a removal can raise the protocol version. */
    private void removeUnusedMembers(MapEditor map, Set<String> lostNodeIds) {
        Set<String> unusedNodeIds = new HashSet<>(lostNodeIds);
        map.assignments.values().forEach(assignment -> assignment.getHosts().forEach(unusedNodeIds::remove));
        if (heartbeats.isUpgrading(map.protocolVersion)) {
            unusedNodeIds.removeIf(nodeId -> !map.getMember(nodeId).draining());
        }
        unusedNodeIds.stream()
                .filter(nodeId -> map.getMember(nodeId).draining())
                .forEach(map::addDrainTombstone);
        unusedNodeIds.forEach(map.members::remove);
        unusedNodeIds.forEach(heartbeats::removeNode);
    }
}
