package io.fairbuzz.server.cluster.heartbeat;

import io.fairbuzz.server.auth.SecurityReport;
import io.fairbuzz.server.cluster.map.ClusterMap;
import io.fairbuzz.server.cluster.map.EndpointLease;
import io.fairbuzz.server.cluster.map.Member;
import io.fairbuzz.server.config.ClusterConfig;
import io.fairbuzz.server.storage.DiskSpace;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A node's report about itself. The control leader records it; any node answers it with the map changes that the sender
 * lacks.
 *
 * @param member the sender's addresses and labels; {@code live} is false while it shuts down
 * @param protocolVersion the highest that the sender supports
 * @param firstMapVersion that of the first map that the sender's process loaded or received; 0 before release 0.4.0
 * @param roomUpdates those since the sender's last report
 * @param endpointLeases those of the sender's tokens that its map lacks; null before release 0.4.0
 * @param unreachableFollowerIds see {@code FollowerLinkMonitor}; null before release 0.4.0
 * @param security null from release 0.2.0
 */
public record Heartbeat(
        Member member,
        int protocolVersion,
        long mapVersion,
        long firstMapVersion,
        boolean ready,
        int playerCount,
        DiskSpace disk,
        List<ReplicaReport> replicas,
        LoadReport load,
        List<RoomUpdate> roomUpdates,
        List<EndpointLease> endpointLeases,
        List<String> unreachableFollowerIds,
        @Nullable SecurityReport security) {
    public Heartbeat {
        // Release 0.2.0 sends neither.
        load = Objects.requireNonNullElse(load, LoadReport.EMPTY);
        roomUpdates = Objects.requireNonNullElse(roomUpdates, List.of());
        endpointLeases = Objects.requireNonNullElse(endpointLeases, List.of());
        unreachableFollowerIds = Objects.requireNonNullElse(unreachableFollowerIds, List.of());
    }

    /**
     * The state of one running replica.
     *
     * @param completedMoveVersion the version of the last {@code Assignment.Move} that it committed as leader, or 0
     * @param disagreeingNodes members whose digest of the applied entries differs
     * @param leaderless whether the replica has no contact with a leader; false before release 0.4.0
     * @param memberCount that in the replica's log, which {@code recover} can make lower than the map's; 0 before release 0.4.0
     * @param lacksWatermark see {@code ReplicaStatus}; false from release 0.5.0
     */
    public record ReplicaReport(
            int shard,
            boolean leader,
            boolean recovering,
            long term,
            long appliedIndex,
            int seatCount,
            long completedMoveVersion,
            List<String> disagreeingNodes,
            boolean leaderless,
            int memberCount,
            boolean lacksWatermark) {
        public boolean isReplicating() {
            return !recovering && !leaderless;
        }
    }

    /**
     * The answer to a heartbeat.
     *
     * @param controlLeader the control leader as far as the answering node knows; its own ID only if it recorded the
     *     heartbeat
     * @param changes lead to {@code mapVersion}, each in the encoding of {@code MapCodec}
     * @param moves for the gateway of the heartbeat's sender; null from release 0.2.0
     */
    public record Reply(
            @Nullable String controlLeader,
            long mapVersion,
            List<byte[]> changes,
            @Nullable List<PlayerMove> moves) {}

    /** Returns the interval of an idle node's heartbeats: 1 s, or what keeps the control leader at 500 a second. */
    public static long computeIntervalMillis(ClusterConfig config, ClusterMap map) {
        return Math.max(1000, computeMinIntervalMillis(config, map));
    }

    /** Returns the interval for a node that waits for a map change. */
    public static long computeMinIntervalMillis(ClusterConfig config, ClusterMap map) {
        return Math.max(100, 2L * Math.max(map.members.size(), config.initialNodeCount()));
    }

    public @Nullable ReplicaReport findReplica(int shard) {
        for (ReplicaReport report : replicas) {
            if (report.shard() == shard) {
                return report;
            }
        }
        return null;
    }
}
