package io.fairbuzz.server.cluster.map;

import io.fairbuzz.server.config.ClusterConfig;
import io.fairbuzz.server.config.HostPort;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A mutable copy of a {@link ClusterMap}, from which the control leader derives its next {@link MapChange}. */
public final class MapEditor {
    private static final int MAX_DRAIN_WRITE_ID_COUNT = 256;

    public final Map<String, Member> members = new TreeMap<>();
    public final Map<Integer, Assignment> assignments = new TreeMap<>();
    public final Map<String, Long> drainTombstones = new TreeMap<>();
    public final Map<String, HostPort> founderAddresses = new TreeMap<>();
    public final Map<String, String> addedRevokedKeys = new TreeMap<>();
    public List<EndpointLease> endpointLeases;
    public int nextShardId;
    public int protocolVersion;
    public int shardsPerNode;
    private final ClusterMap base;
    private final List<String> addedDrainWriteIds = new ArrayList<>();

    public MapEditor(ClusterMap base) {
        this.base = base;
        this.nextShardId = base.nextShardId;
        this.protocolVersion = base.protocolVersion;
        this.shardsPerNode = base.shardsPerNode;
        this.endpointLeases = base.endpointLeases;
        drainTombstones.putAll(base.drainTombstones);
        founderAddresses.putAll(base.founderAddresses);
        base.members.forEach(this::putMember);
        base.getAssignments().forEach(this::putAssignment);
    }

    public long getNewVersion() {
        return base.version + 1;
    }

    /** Every node of an assignment is a member. */
    public Member getMember(String nodeId) {
        return Objects.requireNonNull(members.get(nodeId), nodeId);
    }

    public void putMember(Member member) {
        members.put(member.nodeId(), member);
    }

    /** Evicts the oldest tombstone beyond {@link ClusterConfig#MAX_NODE_COUNT}. */
    public void addDrainTombstone(String nodeId) {
        drainTombstones.put(nodeId, getNewVersion());
        if (drainTombstones.size() > ClusterConfig.MAX_NODE_COUNT) {
            drainTombstones.remove(Collections.min(drainTombstones.entrySet(), Map.Entry.comparingByValue())
                    .getKey());
        }
    }

    public void addDrainWriteIds(Collection<String> writeIds) {
        addedDrainWriteIds.addAll(writeIds);
    }

    public void putAssignment(Assignment assignment) {
        assignments.put(assignment.shard(), assignment);
    }

    /** Returns a copy, so that the caller may edit while it iterates. */
    public List<Assignment> listAssignments() {
        return List.copyOf(assignments.values());
    }

    /** Returns null if nothing differs from the base map. */
    public @Nullable MapChange computeChange(String clusterId) {
        List<Member> changedMembers = members.values().stream()
                .filter(member -> !member.equals(base.findMember(member.nodeId())))
                .toList();
        List<String> removedNodeIds = base.members.stream()
                .map(Member::nodeId)
                .filter(nodeId -> !members.containsKey(nodeId))
                .toList();
        List<Assignment> changedAssignments = assignments.values().stream()
                .filter(assignment -> !assignment.equals(base.findAssignment(assignment.shard())))
                .toList();
        List<Integer> removedShardIds = base.shardIds.stream()
                .filter(shard -> !assignments.containsKey(shard))
                .toList();
        boolean hasEqualTombstones = drainTombstones.equals(base.drainTombstones);
        boolean hasEqualLeases = endpointLeases.equals(base.endpointLeases);
        boolean hasEqualFounders = founderAddresses.equals(base.founderAddresses);
        if (changedMembers.isEmpty()
                && shardsPerNode == base.shardsPerNode
                && hasEqualFounders
                && hasEqualLeases
                && hasEqualTombstones
                && addedDrainWriteIds.isEmpty()
                && addedRevokedKeys.isEmpty()
                && removedNodeIds.isEmpty()
                && changedAssignments.isEmpty()
                && removedShardIds.isEmpty()
                && protocolVersion == base.protocolVersion) {
            return null;
        }
        return new MapChange(
                MapChange.FORMAT,
                clusterId,
                base.version,
                getNewVersion(),
                changedMembers,
                removedNodeIds,
                changedAssignments,
                removedShardIds,
                nextShardId,
                protocolVersion,
                hasEqualTombstones ? null : Map.copyOf(drainTombstones),
                addedDrainWriteIds.isEmpty() ? null : listDrainWriteIds(),
                hasEqualLeases ? null : endpointLeases,
                hasEqualFounders ? null : Map.copyOf(founderAddresses),
                shardsPerNode,
                addedRevokedKeys.isEmpty() ? null : Map.copyOf(addedRevokedKeys));
    }

    /** Evicts the oldest IDs of the base map, but none that this change adds. */
    private List<String> listDrainWriteIds() {
        int excessCount = base.drainWriteIds.size() + addedDrainWriteIds.size() - MAX_DRAIN_WRITE_ID_COUNT;
        return Stream.concat(base.drainWriteIds.stream().skip(Math.max(0, excessCount)), addedDrainWriteIds.stream())
                .toList();
    }
}
