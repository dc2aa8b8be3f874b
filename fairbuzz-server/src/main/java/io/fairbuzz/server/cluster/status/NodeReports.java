package io.fairbuzz.server.cluster.status;

import io.fairbuzz.server.cluster.heartbeat.Heartbeat;
import io.fairbuzz.server.cluster.heartbeat.HeartbeatTable;
import io.fairbuzz.server.cluster.map.Member;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;

/** What the members say about themselves at the time of a status request. A member in neither component was not asked. */
public record NodeReports(HeartbeatTable heartbeats, Set<String> unreachableNodeIds) {
    public static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);

    /** Bounds the connections that one status request opens in a large cluster. */
    static final int MAX_PROBE_COUNT = 32;

    /** Probes those of {@code members} that {@code heartbeats} lacks, and adds their replies to that table. */
    public static CompletableFuture<NodeReports> collectReports(
            List<Member> members, HeartbeatTable heartbeats, Function<String, CompletableFuture<Heartbeat>> probeNode) {
        Map<String, CompletableFuture<Heartbeat>> probes = members.stream()
                .map(Member::nodeId)
                .filter(nodeId -> heartbeats.findHeartbeat(nodeId) == null)
                .limit(MAX_PROBE_COUNT)
                .collect(Collectors.toMap(
                        Function.identity(),
                        nodeId -> probeNode.apply(nodeId).orTimeout(PROBE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)));
        return CompletableFuture.allOf(probes.values().toArray(CompletableFuture<?>[]::new))
                .handleAsync((_, _) -> {
                    Set<String> unreachableNodeIds = new HashSet<>();
                    probes.forEach((nodeId, probe) -> {
                        if (probe.isCompletedExceptionally()) {
                            unreachableNodeIds.add(nodeId);
                        } else {
                            heartbeats.recordHeartbeat(probe.join());
                        }
                    });
                    return new NodeReports(heartbeats, unreachableNodeIds);
                });
    }
}
