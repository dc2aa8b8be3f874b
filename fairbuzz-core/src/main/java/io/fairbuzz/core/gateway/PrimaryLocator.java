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

    private record Reply(long receivedAt, @Nullable String leader) {}

    private final ShardNetwork network;
    private final int shard;
    private final Map<String, Reply> replies = new HashMap<>();
    private long nextProbeAt = Long.MIN_VALUE;
    private long nextVerificationAt = Long.MIN_VALUE;
    private int verificationCount;

    PrimaryLocator(ShardNetwork network, int shard) {
        this.network = network;
        this.shard = shard;
    }

    void probeReplicas(long serviceTime) {
        if (serviceTime >= nextProbeAt) {
            nextProbeAt = serviceTime + Timeouts.PROBE_INTERVAL_MICROS;
            for (String nodeId : network.getReplicas(shard)) {
                network.sendPacket(nodeId, shard, new GatewayPacket.Probe());
            }
        }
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
        return 2 * replies.size() <= network.getReplicas(shard).size()
                || replies.values().stream()
                        .anyMatch(reply -> reply.leader() != null && !replies.containsKey(reply.leader()));
    }
}
