package io.fairbuzz.server.cluster.heartbeat;

import io.fairbuzz.server.cluster.heartbeat.Heartbeat.ReplicaReport;
import io.fairbuzz.server.cluster.map.Assignment;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The latest heartbeat of each node in one control leader's term. Its clock advances only by ticks that the leader has
 * run, so a pause of the leader is never counted as the silence of another node.
 */
public final class HeartbeatTable {
    /** A node is down after this many heartbeat intervals of silence. */
    private static final int DOWN_INTERVAL_COUNT = 5;
    /** Extra intervals for every node to find a new leader and to connect to it. */
    private static final int NEW_LEADER_INTERVAL_COUNT = 5;

    private static final int OVERDUE_INTERVAL_COUNT = 3;
    /** With this many nodes overdue, and 5% of all, the likely cause is the leader's own machine or network. */
    private static final int MIN_CONGESTED_NODE_COUNT = 20;

    private static final int CONGESTED_DOWN_INTERVAL_COUNT = 30;

    private record Entry(Heartbeat heartbeat, long receivedAtMillis) {}

    private final Map<String, Entry> entries = new HashMap<>();
    /** By node ID, the downtime before this term of each node that has not reported since. */
    private final Map<String, Long> inheritedDowntimeMillis = new HashMap<>();

    private long nowMillis;
    private long intervalMillis = 1000;
    private long downTimeoutMillis = DOWN_INTERVAL_COUNT * intervalMillis;

    /** Takes the result of {@code DowntimeTracker#getDowntimes} at the start of the term. */
    public void inheritDowntimes(Map<String, Long> downtimeMillisByNode) {
        inheritedDowntimeMillis.putAll(downtimeMillisByNode);
    }

    public void setHeartbeatInterval(long newIntervalMillis) {
        intervalMillis = newIntervalMillis;
    }

    /** Counts at most two heartbeat intervals of {@code elapsedMillis}; the rest is a pause of the leader. */
    public void advanceClock(long elapsedMillis) {
        nowMillis += Math.min(elapsedMillis, 2 * intervalMillis);
        long overdueCount = entries.values().stream()
                .filter(entry -> entry.heartbeat.member().live()
                        && nowMillis - entry.receivedAtMillis > OVERDUE_INTERVAL_COUNT * intervalMillis)
                .count();
        boolean congested = overdueCount >= Math.max(MIN_CONGESTED_NODE_COUNT, entries.size() / 20);
        downTimeoutMillis = (congested ? CONGESTED_DOWN_INTERVAL_COUNT : DOWN_INTERVAL_COUNT) * intervalMillis;
    }

    public long getIntervalMillis() {
        return intervalMillis;
    }

    public long getNowMillis() {
        return nowMillis;
    }

    public void recordHeartbeat(Heartbeat heartbeat) {
        entries.put(heartbeat.member().nodeId(), new Entry(heartbeat, nowMillis));
        inheritedDowntimeMillis.remove(heartbeat.member().nodeId());
    }

    /** Returns whether a node has reported a higher protocol version than {@code clusterVersion}. */
    public boolean isUpgrading(int clusterVersion) {
        return entries.values().stream().anyMatch(entry -> entry.heartbeat.protocolVersion() > clusterVersion);
    }

    /** Returns whether a running node has a cluster map. */
    public boolean hasReportedMap() {
        return entries.entrySet().stream()
                .anyMatch(entry -> entry.getValue().heartbeat.mapVersion() > 0 && hasReportedRecently(entry.getKey()));
    }

    public void removeNode(String nodeId) {
        entries.remove(nodeId);
    }

    public Iterable<String> getNodeIds() {
        return entries.keySet();
    }

    /** Returns for how long the node has been down; negative while it is not. */
    public long getDownMillis(String nodeId) {
        Entry entry = entries.get(nodeId);
        long silentSinceMillis = entry == null ? NEW_LEADER_INTERVAL_COUNT * intervalMillis : entry.receivedAtMillis;
        return nowMillis - silentSinceMillis - downTimeoutMillis;
    }

    /** Like {@link #getDownMillis}, but includes earlier terms. */
    public long getTotalDownMillis(String nodeId) {
        Long inheritedMillis = inheritedDowntimeMillis.get(nodeId);
        return inheritedMillis == null ? getDownMillis(nodeId) : inheritedMillis + nowMillis;
    }

    /** Returns whether every host has reported in this term or is down, and none leads. */
    public boolean isLeaderless(Assignment assignment) {
        return findLeader(assignment) == null
                && assignment.getHosts().stream()
                        .allMatch(nodeId -> entries.containsKey(nodeId) || getTotalDownMillis(nodeId) >= 0);
    }

    /** Returns whether the node has reported within the shortest down timeout. */
    public boolean hasReportedRecently(String nodeId) {
        Entry entry = entries.get(nodeId);
        return entry != null && nowMillis - entry.receivedAtMillis < DOWN_INTERVAL_COUNT * intervalMillis;
    }

    /** Returns a table of the heartbeats whose successors are not late yet. */
    public HeartbeatTable copyCurrentHeartbeats() {
        HeartbeatTable copy = new HeartbeatTable();
        entries.values().stream().filter(this::isCurrent).forEach(entry -> copy.recordHeartbeat(entry.heartbeat));
        return copy;
    }

    /** Returns null if the node's next heartbeat is late. */
    public @Nullable Heartbeat findCurrentHeartbeat(String nodeId) {
        Entry entry = entries.get(nodeId);
        return entry != null && isCurrent(entry) ? entry.heartbeat : null;
    }

    private boolean isCurrent(Entry entry) {
        return nowMillis - entry.receivedAtMillis < intervalMillis * 3 / 2;
    }

    /** Returns null if the node is down or has not reported yet. */
    public @Nullable Heartbeat findHeartbeat(String nodeId) {
        Entry entry = entries.get(nodeId);
        return entry == null || getDownMillis(nodeId) >= 0 ? null : entry.heartbeat;
    }

    public @Nullable ReplicaReport findReplica(@Nullable String nodeId, int shard) {
        Heartbeat heartbeat = nodeId == null ? null : findHeartbeat(nodeId);
        return heartbeat == null ? null : heartbeat.findReplica(shard);
    }

    /** Returns the host that claims to lead in the highest term. */
    public @Nullable String findLeader(Assignment assignment) {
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

    public int getSeatCount(Assignment assignment) {
        ReplicaReport report = findReplica(findLeader(assignment), assignment.shard());
        return report == null ? 0 : report.seatCount();
    }
}
