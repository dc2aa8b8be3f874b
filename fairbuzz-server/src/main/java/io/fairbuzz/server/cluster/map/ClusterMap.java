package io.fairbuzz.server.cluster.map;

import io.fairbuzz.server.config.HostPort;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One immutable version of the control group's state: the members and the assignment of every Raft group. */
public final class ClusterMap {
    public static final ClusterMap EMPTY =
            new ClusterMap("", 0, Map.of(), Map.of(), 0, 0, Map.of(), List.of(), List.of(), Map.of(), 1, Map.of());

    /** Random, and chosen by the first control leader, so that two clusters with equal keys never mix their maps. */
    public final String clusterId;

    public final long version;
    /** Shard IDs are never reused, because room IDs embed them. */
    public final int nextShardId;

    public final int protocolVersion;
    /** The lowest {@code NodeCapacity#shardCount} among the members, because leaders are spread evenly. */
    final int shardsPerNode;

    /** For each node that was removed while drained, the map version of its removal. */
    final Map<String, Long> drainTombstones;

    /** The latest drain requests with an idempotency key that have taken effect, oldest first. */
    public final List<String> drainWriteIds;

    public final List<EndpointLease> endpointLeases;

    /** The last known peer address of each founder, by node ID. It outlasts the founder's removal. */
    public final Map<String, HostPort> founderAddresses;

    /** See {@link ClusterView#getRevokedKeys}. No entry is ever removed. */
    public final Map<String, String> revokedKeys;

    public final List<Member> members;
    public final List<Member> availableMembers;
    public final List<Integer> shardIds;
    public final List<Integer> shardIdsForNewRooms;

    /** Lower IDs predate a restore; 0 without restored shards. */
    final int firstWritableShardId;
    /** The WebSocket URLs of the available control members. */
    public final List<String> controlEndpoints;

    /** That of one member outside the control group, if any, so that the whole group can be replaced. */
    final List<String> spareEndpoints;

    private final Map<String, Member> membersById;
    private final Map<Integer, Assignment> assignmentsByShard;

    private ClusterMap(
            String clusterId,
            long version,
            Map<String, Member> membersById,
            Map<Integer, Assignment> assignmentsByShard,
            int nextShardId,
            int protocolVersion,
            Map<String, Long> drainTombstones,
            List<String> drainWriteIds,
            List<EndpointLease> endpointLeases,
            Map<String, HostPort> founderAddresses,
            int shardsPerNode,
            Map<String, String> revokedKeys) {
        this.revokedKeys = revokedKeys;
        this.clusterId = clusterId;
        this.version = version;
        this.nextShardId = nextShardId;
        this.protocolVersion = protocolVersion;
        this.drainTombstones = drainTombstones;
        this.drainWriteIds = drainWriteIds;
        this.endpointLeases = endpointLeases;
        this.founderAddresses = founderAddresses;
        this.shardsPerNode = shardsPerNode;
        this.membersById = membersById;
        this.assignmentsByShard = assignmentsByShard;
        this.members = List.copyOf(membersById.values());
        this.availableMembers = members.stream().filter(Member::isAvailable).toList();
        this.shardIds = assignmentsByShard.keySet().stream()
                .filter(shard -> shard != Assignment.CONTROL_GROUP)
                .toList();
        this.firstWritableShardId = getAssignments().stream().anyMatch(Assignment::readOnly)
                ? shardIds.stream().filter(this::isWritable).findFirst().orElse(nextShardId)
                : 0;
        this.shardIdsForNewRooms = selectShardsForNewRooms();
        List<String> controlNodeIds = getHosts(Assignment.CONTROL_GROUP);
        this.controlEndpoints = availableMembers.stream()
                .filter(member -> controlNodeIds.contains(member.nodeId()))
                .map(Member::getPlayUrl)
                .toList();
        this.spareEndpoints = availableMembers.stream()
                .filter(member -> !controlNodeIds.isEmpty() && !controlNodeIds.contains(member.nodeId()))
                .limit(1)
                .map(Member::getPlayUrl)
                .toList();
    }

    /** Returns the map after {@code changes}, each of which is a whole map or is based on the version before it. */
    public ClusterMap applyChanges(List<MapChange> changes) {
        Map<String, Member> newMembers = new TreeMap<>();
        Map<Integer, Assignment> newAssignments = new TreeMap<>();
        newMembers.putAll(membersById);
        newAssignments.putAll(assignmentsByShard);
        Map<String, Long> newTombstones = drainTombstones;
        List<String> newWriteIds = drainWriteIds;
        List<EndpointLease> newLeases = endpointLeases;
        Map<String, HostPort> newFounderAddresses = founderAddresses;
        Map<String, String> newRevokedKeys = new HashMap<>(revokedKeys);
        for (MapChange change : changes) {
            if (change.baseVersion() == 0) {
                newMembers.clear();
                newAssignments.clear();
                newTombstones = Map.of();
                newWriteIds = List.of();
                newLeases = List.of();
                newFounderAddresses = Map.of();
                newRevokedKeys.clear();
            }
            newWriteIds = Objects.requireNonNullElse(change.drainWriteIds(), newWriteIds);
            newTombstones = Objects.requireNonNullElse(change.drainTombstones(), newTombstones);
            newLeases = Objects.requireNonNullElse(change.endpointLeases(), newLeases);
            newFounderAddresses = Objects.requireNonNullElse(change.founderAddresses(), newFounderAddresses);
            newRevokedKeys.putAll(Objects.requireNonNullElse(change.revokedKeys(), Map.of()));
            change.members().forEach(member -> newMembers.put(member.nodeId(), member));
            change.removedNodeIds().forEach(newMembers::remove);
            change.assignments().forEach(assignment -> newAssignments.put(assignment.shard(), assignment));
            change.removedShardIds().forEach(newAssignments::remove);
        }
        MapChange last = changes.getLast();
        return new ClusterMap(
                last.clusterId(),
                last.version(),
                newMembers,
                newAssignments,
                last.nextShardId(),
                last.protocolVersion(),
                newTombstones,
                newWriteIds,
                newLeases,
                newFounderAddresses,
                Math.max(1, last.shardsPerNode()),
                Map.copyOf(newRevokedKeys));
    }

    public MapChange toSnapshot() {
        return createChangeFrom(EMPTY, version, nextShardId);
    }

    /** Returns the change from {@code base}, an earlier version, to this map's contents. */
    public MapChange createChangeFrom(ClusterMap base, long newVersion, int newNextShardId) {
        return new MapChange(
                MapChange.FORMAT,
                clusterId,
                base.version,
                newVersion,
                members,
                base.members.stream()
                        .map(Member::nodeId)
                        .filter(nodeId -> findMember(nodeId) == null)
                        .toList(),
                List.copyOf(getAssignments()),
                base.shardIds.stream()
                        .filter(shard -> findAssignment(shard) == null)
                        .toList(),
                newNextShardId,
                protocolVersion,
                drainTombstones,
                drainWriteIds,
                endpointLeases,
                founderAddresses,
                shardsPerNode,
                revokedKeys.isEmpty() ? null : revokedKeys);
    }

    /** Returns the assignments in shard order, the control group's first. */
    public Collection<Assignment> getAssignments() {
        return assignmentsByShard.values();
    }

    public @Nullable Assignment findAssignment(int shard) {
        return assignmentsByShard.get(shard);
    }

    public boolean hasWritableShards() {
        return shardIds.stream().anyMatch(this::isWritable);
    }

    private boolean isWritable(int shard) {
        return !Objects.requireNonNull(findAssignment(shard)).readOnly();
    }

    public List<String> getHosts(int shard) {
        Assignment assignment = findAssignment(shard);
        return assignment == null ? List.of() : assignment.getHosts();
    }

    public @Nullable Member findMember(String nodeId) {
        return membersById.get(nodeId);
    }

    public boolean isLive(String nodeId) {
        Member member = findMember(nodeId);
        return member != null && member.live();
    }

    public double getWeight(String nodeId) {
        return Objects.requireNonNull(findMember(nodeId), nodeId).getWeight();
    }

    public boolean isAvailable(String nodeId) {
        Member member = findMember(nodeId);
        return member != null && member.isAvailable();
    }

    /** Selects {@link #shardsPerNode} shards of each available preferred leader, so that a node which leads more gets no larger share. */
    private List<Integer> selectShardsForNewRooms() {
        List<Integer> writableShardIds = new ArrayList<>();
        Map<String, List<Integer>> shardIdsByLeader = new HashMap<>();
        for (Assignment assignment : getAssignments()) {
            if (assignment.formed() && !assignment.readOnly() && !assignment.isControlGroup()) {
                writableShardIds.add(assignment.shard());
                String leader = assignment.replicas().getFirst();
                if (isAvailable(leader)) {
                    shardIdsByLeader
                            .computeIfAbsent(leader, _ -> new ArrayList<>())
                            .add(assignment.shard());
                }
            }
        }
        return shardIdsByLeader.isEmpty()
                ? List.copyOf(writableShardIds)
                : shardIdsByLeader.values().stream()
                        .flatMap(shardIds -> shardIds.stream().limit(shardsPerNode))
                        .sorted()
                        .toList();
    }
}
