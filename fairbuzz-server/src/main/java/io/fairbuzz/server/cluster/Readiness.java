package io.fairbuzz.server.cluster;

import io.fairbuzz.server.cluster.map.Assignment;
import io.fairbuzz.server.cluster.map.ClusterMap;
import io.fairbuzz.server.cluster.planning.ReplicaPlacer;
import io.fairbuzz.server.config.ClusterConfig;
import io.fairbuzz.server.replication.ReplicatedLog;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides when a starting node has joined and recovered. It needs no control leader once the node is in the map. */
public final class Readiness {
    private Readiness() {}

    /** Returns what the node still waits for, or null if it is ready. */
    static @Nullable String findUnreadyReason(
            String nodeId, ClusterConfig config, ClusterMap map, LocalReplicas replicas) {
        if (map.version == 0) {
            return "no node of cluster.seeds=" + config.seeds() + " has sent a cluster map; a new cluster forms once "
                    + "all of cluster.founders=" + config.founders() + " and all seeds run";
        }
        if (!replicas.isRegistered(map)) {
            return "the control group has not registered this node's address";
        }
        if (map.shardIdsForNewRooms.isEmpty()) {
            return "no shard has formed; that takes cluster.initial_node_count=" + config.initialNodeCount()
                    + " nodes on " + config.replicationFactor() + " machines, and " + map.members.size()
                    + " nodes on " + ReplicaPlacer.countMachines(map.members) + " machines (node.machine) have joined";
        }
        if (isAwaitingShard(nodeId, config, map)) {
            return "the control group has not added this node's shard";
        }
        for (Assignment assignment : map.getAssignments()) {
            // Waiting for every new shard spreads the first rooms over all of them.
            if (!assignment.formed() && assignment.replicas().stream().allMatch(map::isLive)) {
                return "shard " + assignment.shard() + " has not formed on " + assignment.replicas();
            }
            if (!assignment.isControlGroup()
                    && assignment.formed()
                    && assignment.replicas().contains(nodeId)) {
                ReplicatedLog log = replicas.getLogs().get(assignment.shard());
                if (log == null || log.isRecovering()) {
                    return "the replica of shard " + assignment.shard() + " is recovering"
                            + (log == null
                                    ? ""
                                    : " and needs reports from "
                                            + log.getStatus().recoveryWaitingFor());
                }
            }
        }
        return null;
    }

    /** Rooms stay on their shards, so those created before an added node has one would leave it idle. */
    public static boolean isAwaitingShard(String nodeId, ClusterConfig config, ClusterMap map) {
        List<Assignment> writableShards = map.getAssignments().stream()
                .filter(assignment -> !assignment.isControlGroup() && !assignment.readOnly())
                .toList();
        return writableShards.size() < map.availableMembers.size()
                && ReplicaPlacer.countMachines(map.availableMembers) >= config.replicationFactor()
                && writableShards.stream()
                        .noneMatch(assignment -> assignment.replicas().contains(nodeId));
    }
}
