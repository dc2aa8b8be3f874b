package io.fairbuzz.server.cluster;

import io.fairbuzz.server.cluster.heartbeat.Heartbeat;
import io.fairbuzz.server.cluster.heartbeat.Heartbeat.ReplicaReport;
import io.fairbuzz.server.cluster.heartbeat.LoadReport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;

/** Selects the receiver of a handover. A failed handover leaves its group without a leader until an election. Thread-safe. */
final class SuccessorSelector {
    private static final long MIN_BACKOFF_NANOS = Duration.ofSeconds(5).toNanos();
    private static final long MAX_BACKOFF_NANOS = Duration.ofMinutes(10).toNanos();
    private static final int BACKOFF_FACTOR = 4;

    private record Backoff(long startNanos, long durationNanos) {}

    private final Function<String, CompletableFuture<Heartbeat>> probeNode;
    private final Supplier<LoadReport> localLoad;
    private final Map<Integer, Backoff> backoffs = new ConcurrentHashMap<>();

    SuccessorSelector(Function<String, CompletableFuture<Heartbeat>> probeNode, Supplier<LoadReport> localLoad) {
        this.probeNode = probeNode;
        this.localLoad = localLoad;
    }

    /** Returns the first of {@code candidates} that is ready and replicating. Only a {@code required} handover ignores the backoff, and accepts a slow disk or node if there is no other. */
    CompletableFuture<Optional<String>> selectSuccessor(
            int shard, List<String> candidates, boolean required, long nowNanos) {
        Backoff backoff = backoffs.get(shard);
        if (candidates.isEmpty()
                || (!required && backoff != null && nowNanos - backoff.startNanos < backoff.durationNanos)) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        Optional<String> candidate = Optional.of(candidates.getFirst());
        return probeNode
                .apply(candidates.getFirst())
                .handle((heartbeat, failure) -> {
                    ReplicaReport report = failure == null && heartbeat.ready() ? heartbeat.findReplica(shard) : null;
                    boolean eligible = report != null && report.isReplicating();
                    if (eligible
                            && !heartbeat.load().hasSlowDisk()
                            && !heartbeat.load().lagsBehind(localLoad.get())) {
                        return CompletableFuture.completedFuture(candidate);
                    }
                    return selectSuccessor(shard, candidates.subList(1, candidates.size()), required, nowNanos)
                            .thenApply(other -> other.isEmpty() && eligible && required ? candidate : other);
                })
                .thenCompose(Function.identity());
    }

    void recordHandover(int shard, boolean succeeded, long nowNanos) {
        if (succeeded) {
            backoffs.remove(shard);
        } else {
            backoffs.merge(
                    shard,
                    new Backoff(nowNanos, MIN_BACKOFF_NANOS),
                    (previous, _) -> new Backoff(
                            nowNanos, Math.min(BACKOFF_FACTOR * previous.durationNanos, MAX_BACKOFF_NANOS)));
        }
    }

    void retainShards(Set<Integer> shardIds) {
        backoffs.keySet().retainAll(shardIds);
    }
}
