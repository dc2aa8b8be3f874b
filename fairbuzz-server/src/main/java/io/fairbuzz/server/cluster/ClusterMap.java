package io.fairbuzz.server.cluster;

import io.fairbuzz.server.config.HostPort;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One immutable version of the control group's state: the members and the assignment of every Raft group. */
final class ClusterMap {
    static final ClusterMap EMPTY =
            new ClusterMap("", 0, Map.of(), Map.of(), 0, 0, Map.of(), List.of(), List.of(), Map.of());

    /** Random, and chosen by the first control leader, so that two clusters with equal keys never mix their maps. */
    final String clusterId;

    final long version;
    /** Shard IDs are never reused, because room IDs embed them. */
    final int nextShardId;

    final int protocolVersion;

    /** For each node that was removed while drained, the map version of its removal. */
    final Map<String, Long> drainTombstones;

    /** The latest drain requests with an idempotency key that have taken effect, oldest first. */
    final List<String> drainWriteIds;

    final List<EndpointLease> endpointLeases;

    /** The last known peer address of each founder, by node ID. It outlasts the founder's removal. */
    final Map<String, HostPort> founderAddresses;

    final List<Member> members;
    final List<Member> availableMembers;
    final List<Integer> shardIds;
    final List<Integer> shardIdsForNewRooms;

    /** Lower IDs predate a restore; 0 without restored shards. */
    final int firstWritableShardId;
    /** The WebSocket URLs of the available control members. */
    final List<String> controlEndpoints;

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
            Map<String, HostPort> founderAddresses) {
        this.clusterId = clusterId;
        this.version = version;
        this.nextShardId = nextShardId;
        this.protocolVersion = protocolVersion;
        this.drainTombstones = drainTombstones;
        this.drainWriteIds = drainWriteIds;
        this.endpointLeases = endpointLeases;
        this.founderAddresses = founderAddresses;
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
    ClusterMap applyChanges(List<MapChange> changes) {
        Map<String, Member> newMembers = new TreeMap<>();
        Map<Integer, Assignment> newAssignments = new TreeMap<>();
        newMembers.putAll(membersById);
        newAssignments.putAll(assignmentsByShard);
        Map<String, Long> newTombstones = drainTombstones;
        List<String> newWriteIds = drainWriteIds;
        List<EndpointLease> newLeases = endpointLeases;
        Map<String, HostPort> newFounderAddresses = founderAddresses;
        for (MapChange change : changes) {
            if (change.baseVersion() == 0) {
                newMembers.clear();
                newAssignments.clear();
                newTombstones = Map.of();
                newWriteIds = List.of();
                newLeases = List.of();
                newFounderAddresses = Map.of();
            }
            newWriteIds = Objects.requireNonNullElse(change.drainWriteIds(), newWriteIds);
            newTombstones = Objects.requireNonNullElse(change.drainTombstones(), newTombstones);
            newLeases = Objects.requireNonNullElse(change.endpointLeases(), newLeases);
            newFounderAddresses = Objects.requireNonNullElse(change.founderAddresses(), newFounderAddresses);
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
                newFounderAddresses);
    }

    MapChange toSnapshot() {
        return createChangeFrom(EMPTY, version, nextShardId);
    }

    /** Returns the change from {@code base}, an earlier version, to this map's contents. */
    MapChange createChangeFrom(ClusterMap base, long newVersion, int newNextShardId) {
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
                founderAddresses);
    }

    /** Returns the assignments in shard order, the control group's first. */
    Collection<Assignment> getAssignments() {
        return assignmentsByShard.values();
    }

    @Nullable
    Assignment findAssignment(int shard) {
        return assignmentsByShard.get(shard);
    }

    boolean hasWritableShards() {
        return shardIds.stream().anyMatch(this::isWritable);
    }

    private boolean isWritable(int shard) {
        return !Objects.requireNonNull(findAssignment(shard)).readOnly();
    }

    List<String> getHosts(int shard) {
        Assignment assignment = findAssignment(shard);
        return assignment == null ? List.of() : assignment.getHosts();
    }

    @Nullable
    Member findMember(String nodeId) {
        return membersById.get(nodeId);
    }

    boolean isLive(String nodeId) {
        Member member = findMember(nodeId);
        return member != null && member.live();
    }

    double getWeight(String nodeId) {
        return Objects.requireNonNull(findMember(nodeId), nodeId).getWeight();
    }

    boolean isAvailable(String nodeId) {
        Member member = findMember(nodeId);
        return member != null && member.isAvailable();
    }

    /** Selects one shard for each available preferred leader, so that a node which leads two gets no double share. */
    private List<Integer> selectShardsForNewRooms() {
        List<Integer> writableShardIds = new ArrayList<>();
        List<Integer> selectedShardIds = new ArrayList<>();
        Set<String> leaders = new HashSet<>();
        for (Assignment assignment : getAssignments()) {
            if (assignment.formed() && !assignment.readOnly() && !assignment.isControlGroup()) {
                writableShardIds.add(assignment.shard());
                String leader = assignment.replicas().getFirst();
                if (isAvailable(leader) && leaders.add(leader)) {
                    selectedShardIds.add(assignment.shard());
                }
            }
        }
        return List.copyOf(selectedShardIds.isEmpty() ? writableShardIds : selectedShardIds);
    }
}
