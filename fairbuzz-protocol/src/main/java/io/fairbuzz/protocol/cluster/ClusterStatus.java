package io.fairbuzz.protocol.cluster;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The response of {@code GET /v1/cluster}; {@link ClusterJson} encodes it.
 *
 * @param protocolVersion the version that every member reads
 * @param questionsCanRun false if there is no writable shard, or one is {@code unavailable}
 * @param cached whether no control leader was reachable. The lists of members and replicas are then the answering
 *     node's cached ones; their states are always current, or {@code unknown}.
 * @param cacheAgeMs the time since a control leader confirmed the cached lists; null unless they are cached and have
 *     been confirmed since the node started
 * @param risks one sentence for each problem; empty if the cluster is healthy
 */
public record ClusterStatus(
        String clusterId,
        int protocolVersion,
        boolean questionsCanRun,
        boolean cached,
        @Nullable Long cacheAgeMs,
        long mapVersion,
        int replicationFactor,
        @Nullable String controlLeader,
        List<String> controlMembers,
        List<NodeStatus> nodes,
        List<ShardStatus> shards,
        List<String> risks) {
    public ClusterStatus withAddedRisks(List<String> addedRisks) {
        return new ClusterStatus(
                clusterId,
                protocolVersion,
                questionsCanRun,
                cached,
                cacheAgeMs,
                mapVersion,
                replicationFactor,
                controlLeader,
                controlMembers,
                nodes,
                shards,
                Stream.concat(addedRisks.stream(), risks.stream()).toList());
    }

    /**
     * One member.
     *
     * @param state {@code up}, {@code starting}, {@code draining}, {@code drained}, {@code down}, {@code unreachable} (no
     *     reply to a probe, but not yet marked down) or {@code unknown} (not probed)
     * @param playerCount players connected to this node's gateway
     * @param remotePlayerCount those of them whose room has its primary on another node
     * @param lagMs the mean time that this node added between a room's last answer and its ruling in the latest burst; null without one in the last minute
     * @param sharePercent the node's share of the players: 100, or less if it is slow
     */
    public record NodeStatus(
            String nodeId,
            String httpUrl,
            String machine,
            String zone,
            String state,
            int replicaCount,
            int leaderCount,
            int playerCount,
            @Nullable Long diskFreeBytes,
            @Nullable Long diskTotalBytes,
            @Nullable Integer remotePlayerCount,
            @Nullable Integer lagMs,
            @Nullable Integer sharePercent) {}

    /**
     * One shard.
     *
     * @param state {@code healthy}, {@code moving} (a replica is being added or removed), {@code degraded} (a replica
     *     is down or recovering), {@code unavailable} (no leader or no majority) or {@code unknown} (a node was not
     *     probed)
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
     * @param role {@code leader}, {@code follower}, {@code recovering}, {@code joining}, {@code down},
     *     {@code unreachable} or {@code unknown}
     * @param lagEntries log entries by which it trails the most advanced replica, as of their last heartbeats
     */
    public record ReplicaStatus(
            String nodeId, String role, @Nullable Long lagEntries) {}
}
