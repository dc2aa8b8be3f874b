package io.fairbuzz.server.cluster.map;

import java.util.Map;
import java.util.stream.Collectors;

/**
 * Measures on every node how long each member has been marked down, so that a new control leader continues the rebuild
 * delays of its predecessor. Time without a control leader does not count, because no member can be marked live then. Thread-safe.
 */
public final class DowntimeTracker {
    private Map<String, Long> downtimeMillisByNode = Map.of();
    private long confirmedAtMillis;

    /** Records that a control leader confirmed {@code map}. Counts at most {@code maxElapsedMillis} since the previous call. */
    public synchronized void recordConfirmedMap(ClusterMap map, long nowMillis, long maxElapsedMillis) {
        long elapsedMillis = Math.min(nowMillis - confirmedAtMillis, maxElapsedMillis);
        Map<String, Long> previous = downtimeMillisByNode;
        confirmedAtMillis = nowMillis;
        downtimeMillisByNode = map.members.stream()
                .filter(member -> !member.live())
                .map(Member::nodeId)
                .collect(Collectors.toMap(
                        nodeId -> nodeId, nodeId -> previous.getOrDefault(nodeId, -elapsedMillis) + elapsedMillis));
    }

    /** Returns the downtimes in milliseconds by node ID, without the members that are live in {@code map}. */
    public synchronized Map<String, Long> getDowntimes(ClusterMap map) {
        return downtimeMillisByNode.entrySet().stream()
                .filter(entry -> !map.isLive(entry.getKey()))
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }
}
