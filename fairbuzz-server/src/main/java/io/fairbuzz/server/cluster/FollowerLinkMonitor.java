package io.fairbuzz.server.cluster;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;

/** Probes the links between a group's followers, which carry no message until an election needs them. Thread-safe. */
final class FollowerLinkMonitor {
    static final long PROBE_INTERVAL_SECONDS = 2;

    /** Probes are counted, not timed, so that a pause of this process counts as at most one. */
    static final int MAX_UNANSWERED_PROBE_COUNT = 5;

    private final Function<String, CompletableFuture<?>> probeNode;
    private final Map<String, Integer> unansweredProbeCounts = new ConcurrentSkipListMap<>();

    FollowerLinkMonitor(Function<String, CompletableFuture<?>> probeNode) {
        this.probeNode = probeNode;
    }

    /** Probes each of {@code nodeIds} once, and discards the results of all other nodes. */
    void probeNodes(Set<String> nodeIds) {
        unansweredProbeCounts.keySet().retainAll(nodeIds);
        for (String nodeId : nodeIds) {
            unansweredProbeCounts.merge(nodeId, 1, Integer::sum);
            probeNode.apply(nodeId).thenRun(() -> unansweredProbeCounts.remove(nodeId));
        }
    }

    List<String> listUnreachableNodeIds() {
        return unansweredProbeCounts.entrySet().stream()
                .filter(entry -> entry.getValue() > MAX_UNANSWERED_PROBE_COUNT)
                .map(Map.Entry::getKey)
                .toList();
    }
}
