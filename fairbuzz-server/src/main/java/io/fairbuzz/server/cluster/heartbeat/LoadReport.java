package io.fairbuzz.server.cluster.heartbeat;

import io.fairbuzz.server.metrics.LagMeter;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A node's measurements of its own load.
 *
 * @param acceptingPlayers whether the client port is open and the warm-up has finished
 * @param playerCounts the gateway's connections, by shard
 * @param movablePlayerCounts those that the gateway can ask to move
 * @param lag null if the node has had no burst of answers recently
 * @param logSyncMillis the recent duration of a durable log write
 * @param delayingJoins whether a join would wait at this moment
 * @param capacity null before release 0.6.0
 */
public record LoadReport(
        boolean acceptingPlayers,
        Map<Integer, Integer> playerCounts,
        Map<Integer, Integer> movablePlayerCounts,
        LagMeter.@Nullable Sample lag,
        int logSyncMillis,
        boolean delayingJoins,
        NodeCapacity capacity) {
    public static final LoadReport EMPTY =
            new LoadReport(false, Map.of(), Map.of(), null, 0, false, NodeCapacity.UNKNOWN);

    /** A node with a higher lag has no time for further players. */
    public static final int MAX_SPARE_LAG_MILLIS = 100;

    /** A round or a vote needs at least two durable writes in sequence. */
    private static final int SLOW_LOG_SYNC_MILLIS = 500;

    /** A leader with this lag risks missing its heartbeats. */
    private static final int HIGH_LAG_MILLIS = 500;

    public LoadReport {
        capacity = Objects.requireNonNullElse(capacity, NodeCapacity.UNKNOWN);
    }

    public boolean hasSlowDisk() {
        return logSyncMillis >= SLOW_LOG_SYNC_MILLIS;
    }

    /** Returns whether the last burst's lag was high, and above that of {@code other}. */
    public boolean lagsBehind(LoadReport other) {
        return getLagMillis() > Math.max(HIGH_LAG_MILLIS, other.getLagMillis());
    }

    public int getLagMillis() {
        return lag == null ? 0 : lag.lagMillis();
    }
}
