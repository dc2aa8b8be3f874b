package io.fairbuzz.core.gateway;

import io.fairbuzz.core.stream.GatewayPacket;
import io.fairbuzz.core.timing.Timeouts;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Probes a shard's replicas for the primary, and tells an election from this gateway being cut off. Uses service time. */
final class PrimaryLocator {

    /** How often a gateway with a working stream asks another replica who leads. */
    private static final long VERIFICATION_INTERVAL_MICROS = 2_000_000;

    /** A replica that has not replied for this long is unreachable. */
    private static final long REPLY_TIMEOUT_MICROS = 1_000_000;

    /** No longer than a working primary's batch may be late, so that it prolongs no client's time to notice a partition. */
    private static final long RECENT_REPLY_MICROS = 500_000;

    /** A search probes at the shortest interval for this long, which covers an election. */
    private static final long FAST_SEARCH_MICROS = 2_000_000;

    /**
     * The probe interval of a longer search, and of a replica that has not replied to the last probe. Every gateway of the cluster
     * may be probing that replica, whose overload may be the reason for the search.
     */
    private static final long SLOW_PROBE_INTERVAL_MICROS = 250_000;

    private record Reply(long receivedAt, @Nullable String leader) {}

    private final ShardNetwork network;
    private final int shard;
    private final Map<String, Reply> replies = new HashMap<>();
    private final Map<String, Long> unansweredProbeTimes = new HashMap<>();
    private long searchStartedAt = Timeouts.NEVER;
    private long nextProbeAt = Long.MIN_VALUE;
    private long nextVerificationAt = Long.MIN_VALUE;
    private int verificationCount;

    PrimaryLocator(ShardNetwork network, int shard) {
        this.network = network;
        this.shard = shard;
    }

    void probeReplicas(long serviceTime) {
        if (serviceTime >= nextProbeAt) {
            searchStartedAt = Math.min(searchStartedAt, serviceTime);
            boolean isFast = serviceTime - searchStartedAt < FAST_SEARCH_MICROS;
            nextProbeAt = serviceTime + (isFast ? Timeouts.PROBE_INTERVAL_MICROS : SLOW_PROBE_INTERVAL_MICROS);
            unansweredProbeTimes.values().removeIf(sentAt -> serviceTime - sentAt >= SLOW_PROBE_INTERVAL_MICROS);
            for (String nodeId : network.getReplicas(shard)) {
                if (unansweredProbeTimes.putIfAbsent(nodeId, serviceTime) == null) {
                    network.sendPacket(nodeId, shard, new GatewayPacket.Probe());
                }
            }
        }
    }

    /** Call when the primary has sent a batch. */
    void endSearch() {
        searchStartedAt = Timeouts.NEVER;
    }

    /** Probes the other replicas in turn. A primary whose Raft node is blocked, as by a hung disk, keeps its streams alive after it has been deposed. */
    void verifyPrimary(String primary, long serviceTime) {
        if (serviceTime >= nextVerificationAt) {
            nextVerificationAt = serviceTime + VERIFICATION_INTERVAL_MICROS;
            List<String> others = network.getReplicas(shard).stream()
                    .filter(nodeId -> !nodeId.equals(primary))
                    .toList();
            if (!others.isEmpty()) {
                network.sendPacket(
                        others.get(Math.floorMod(verificationCount++, others.size())),
                        shard,
                        new GatewayPacket.Probe());
            }
        }
    }

    void recordReply(String nodeId, @Nullable String leader, long serviceTime) {
        unansweredProbeTimes.remove(nodeId);
        replies.put(nodeId, new Reply(serviceTime, leader));
        List<String> replicas = network.getReplicas(shard);
        if (leader != null && replicas.contains(nodeId) && !replicas.contains(leader)) {
            // The cached shard map is older than the group's membership.
            network.sendPacket(leader, shard, new GatewayPacket.Probe());
        }
    }

    /** Returns whether a primary may exist out of reach: no majority replies, or a replica follows a node that does not. */
    boolean isCutOff(long serviceTime) {
        replies.values().removeIf(reply -> serviceTime - reply.receivedAt() > REPLY_TIMEOUT_MICROS);
        return lacksReplies(replies);
    }

    /** Returns whether recent replies show that no primary exists out of reach, as during an election. */
    boolean reachesEveryLeader(long serviceTime) {
        Map<String, Reply> recentReplies = new HashMap<>(replies);
        recentReplies.values().removeIf(reply -> serviceTime - reply.receivedAt() > RECENT_REPLY_MICROS);
        return !lacksReplies(recentReplies);
    }

    private boolean lacksReplies(Map<String, Reply> repliesByNode) {
        return 2 * repliesByNode.size() <= network.getReplicas(shard).size()
                || repliesByNode.values().stream()
                        .anyMatch(reply -> reply.leader() != null && !repliesByNode.containsKey(reply.leader()));
    }
}
