package io.fairbuzz.core.timing;

/** The latest failures of a shard's endpoints. A client may lose a connection attempt to one of them. */
public final class EndpointFailures {
    // A failure and the loss of a connection are one event if the loss is noticed within these times of it.
    private static final long MAX_DETECTION_DELAY_MICROS = 3_000_000;
    private static final long MAX_DETECTION_LEAD_MICROS = 300_000;
    /** Nothing reports the end of a failure, so each is assumed to last this long. */
    private static final long ASSUMED_DURATION_MICROS = 20_000_000;

    private long latestAt = Long.MIN_VALUE;
    private long previousAt = Long.MIN_VALUE;

    public void recordFailure(long failedAt) {
        if (failedAt > latestAt + MAX_DETECTION_DELAY_MICROS) {
            previousAt = latestAt;
        }
        latestAt = Math.max(latestAt, failedAt);
    }

    /** Records that a gateway is unreachable. The same partition may cut off further endpoints, each of which costs an attempt. */
    public void recordPossiblePartition(long now) {
        previousAt = now;
        latestAt = now;
    }

    public long getLatestTime() {
        return latestAt;
    }

    /** Returns by how much the known failures can lengthen a reconnect that began at {@code lostAt}. */
    public long computeExtensionMicros(long lostAt) {
        if (!overlapsReconnect(latestAt, lostAt)) {
            return 0;
        }
        boolean isCause =
                latestAt >= lostAt - MAX_DETECTION_DELAY_MICROS && latestAt <= lostAt + MAX_DETECTION_LEAD_MICROS;
        // Failures in quick succession look like one, so even the cause may cost an attempt.
        return Timeouts.JOIN_TIMEOUT_MICROS
                + (isCause && !overlapsReconnect(previousAt, lostAt) ? 0 : Timeouts.RECONNECT_ALLOWANCE_MICROS);
    }

    private static boolean overlapsReconnect(long failedAt, long lostAt) {
        return failedAt > lostAt - ASSUMED_DURATION_MICROS && failedAt < lostAt + Timeouts.WALL_TIME_LIMIT_MICROS;
    }
}
