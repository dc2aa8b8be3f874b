package io.fairbuzz.server.cluster;

import io.fairbuzz.server.cluster.Heartbeat.ReplicaReport;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The latest heartbeat of each node in one control leader's term. Its clock advances only by ticks that the leader has
 * run, so a pause of the leader is never counted as the silence of another node.
 */
final class HeartbeatTable {
    /** A node is down after this many heartbeat intervals of silence. */
    private static final int DOWN_INTERVAL_COUNT = 5;
    /** Extra intervals for every node to find a new leader and to connect to it. */
    private static final int NEW_LEADER_INTERVAL_COUNT = 5;

    private record Entry(Heartbeat heartbeat, long receivedAtMillis) {}

    private final Map<String, Entry> entries = new HashMap<>();
    private long nowMillis;
    private long intervalMillis = 1000;

    void setHeartbeatInterval(long newIntervalMillis) {
        intervalMillis = newIntervalMillis;
    }

    void advanceClock(long elapsedMillis) {
        nowMillis += elapsedMillis;
    }

    long getNowMillis() {
        return nowMillis;
    }

    void recordHeartbeat(Heartbeat heartbeat) {
        entries.put(heartbeat.member().nodeId(), new Entry(heartbeat, nowMillis));
    }

    void removeNode(String nodeId) {
        entries.remove(nodeId);
    }

    Iterable<String> getNodeIds() {
        return entries.keySet();
    }

    /** Returns for how long the node has been down; negative while it is not. */
    long getDownMillis(String nodeId) {
        Entry entry = entries.get(nodeId);
        long silentSinceMillis = entry == null ? NEW_LEADER_INTERVAL_COUNT * intervalMillis : entry.receivedAtMillis;
        return nowMillis - silentSinceMillis - DOWN_INTERVAL_COUNT * intervalMillis;
    }

    /** Returns null if the node is down or has not reported yet. */
    @Nullable
    Heartbeat findHeartbeat(String nodeId) {
        Entry entry = entries.get(nodeId);
        return entry == null || getDownMillis(nodeId) >= 0 ? null : entry.heartbeat;
    }

    @Nullable
    ReplicaReport findReplica(@Nullable String nodeId, int shard) {
        Heartbeat heartbeat = nodeId == null ? null : findHeartbeat(nodeId);
        return heartbeat == null ? null : heartbeat.findReplica(shard);
    }

    /** Returns the host that claims to lead in the highest term. */
    @Nullable
    String findLeader(Assignment assignment) {
        String leader = null;
        long highestTerm = -1;
        for (String nodeId : assignment.getHosts()) {
            ReplicaReport report = findReplica(nodeId, assignment.shard());
            if (report != null && report.leader() && report.term() > highestTerm) {
                leader = nodeId;
                highestTerm = report.term();
            }
        }
        return leader;
    }

    int getSeatCount(Assignment assignment) {
        ReplicaReport report = findReplica(findLeader(assignment), assignment.shard());
        return report == null ? 0 : report.seatCount();
    }
}
