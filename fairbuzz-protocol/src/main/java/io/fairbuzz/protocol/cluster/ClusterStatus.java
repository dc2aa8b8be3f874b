package io.fairbuzz.protocol.cluster;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The response of {@code GET /v1/cluster}; {@link ClusterJson} encodes it.
 *
 * @param controlLeader null if no control leader was reachable; the report is then the answering node's cached map,
 *     without leaders, lag or player counts
 * @param risks one sentence for each problem; empty if the cluster is healthy
 */
public record ClusterStatus(
        long mapVersion,
        int replicationFactor,
        @Nullable String controlLeader,
        List<String> controlMembers,
        List<NodeStatus> nodes,
        List<ShardStatus> shards,
        List<String> risks) {

    /**
     * One member.
     *
     * @param state {@code up}, {@code starting}, {@code down}, {@code draining} or {@code drained}
     * @param playerCount players connected to this node's gateway
     */
    public record NodeStatus(
            String nodeId,
            String httpUrl,
            String machine,
            String zone,
            String state,
            int replicaCount,
            int leaderCount,
            int playerCount) {}

    /**
     * One shard.
     *
     * @param state {@code healthy}, {@code moving} (a replica is being added or removed), {@code degraded} (a replica
     *     is down or recovering), {@code unavailable} (no leader) or {@code unknown} (no control leader)
     * @param playerCount players seated in this shard's rooms
     */
    public record ShardStatus(
            int shard,
            String state,
            @Nullable String leader,
            boolean readOnly,
            int playerCount,
            List<ReplicaStatus> replicas) {}

    /**
     * One replica.
     *
     * @param role {@code leader}, {@code follower}, {@code recovering}, {@code joining}, {@code down} or {@code unknown}
     * @param lagEntries log entries by which it trails the most advanced replica, as of their last heartbeats
     */
    public record ReplicaStatus(
            String nodeId, String role, @Nullable Long lagEntries) {}
}
