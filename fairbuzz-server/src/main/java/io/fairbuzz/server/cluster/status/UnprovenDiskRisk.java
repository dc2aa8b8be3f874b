package io.fairbuzz.server.cluster.status;

import io.fairbuzz.protocol.cluster.ClusterStatus.ReplicaStatus;
import io.fairbuzz.protocol.cluster.ClusterStatus.ShardStatus;
import io.fairbuzz.server.cluster.heartbeat.HeartbeatTable;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/** Finds the groups whose running majority waits for an absent member, because a restarted replica cannot prove its disk current. */
final class UnprovenDiskRisk {
    private UnprovenDiskRisk() {}

    static Optional<String> describeRisk(List<ShardStatus> groups, HeartbeatTable heartbeats) {
        boolean needsEmptyDisk = false;
        Set<String> absentNodes = new TreeSet<>();
        Set<String> waitingNodes = new TreeSet<>();
        for (ShardStatus group : groups) {
            List<String> absent = listNodes(group, "down", "unreachable");
            List<String> waiting = listNodes(group, "recovering");
            int memberCount =
                    group.replicas().size() - listNodes(group, "joining").size();
            if (group.state().equals("unavailable")
                    && !absent.isEmpty()
                    && !waiting.isEmpty()
                    && 2 * absent.size() < memberCount) {
                absentNodes.addAll(absent);
                waitingNodes.addAll(waiting);
                // Only a replica that has never stored anything is in term 0.
                long emptyCount = waiting.stream()
                        .map(nodeId -> heartbeats.findReplica(nodeId, group.shard()))
                        .filter(report -> report != null && report.term() == 0)
                        .count();
                needsEmptyDisk |= 2 * (absent.size() + emptyCount) >= memberCount;
            }
        }
        String alternative = needsEmptyDisk
                ? "A waiting disk is empty, so only `fairbuzz recover` can continue without it, which can lose rulings."
                : "If its process has ended and cannot start, and no waiting replica has an old copy of its disk, run `fairbuzz confirm-disk`.";
        return absentNodes.isEmpty()
                ? Optional.empty()
                : Optional.of(
                        "Start node %s: replicas on node %s wait for it, because they cannot prove that their disk is current. %s"
                                .formatted(
                                        String.join(" and ", absentNodes),
                                        String.join(" and ", waitingNodes),
                                        alternative));
    }

    private static List<String> listNodes(ShardStatus group, String... roles) {
        return group.replicas().stream()
                .filter(replica -> List.of(roles).contains(replica.role()))
                .map(ReplicaStatus::nodeId)
                .toList();
    }
}
