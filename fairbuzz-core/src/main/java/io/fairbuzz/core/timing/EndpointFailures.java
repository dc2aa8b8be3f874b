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

    /** Records that any endpoint may have failed before {@code now}, as a new primary must assume. */
    public void recordUnknownHistory(long now) {
        recordFailure(now - MAX_DETECTION_DELAY_MICROS - 1);
    }

    /** Returns the start of the latest failure that overlaps a reconnect from {@code lostAt} without being its cause, or {@link Long#MIN_VALUE}. */
    public long findOtherFailure(long lostAt) {
        boolean isCause =
                latestAt >= lostAt - MAX_DETECTION_DELAY_MICROS && latestAt <= lostAt + MAX_DETECTION_LEAD_MICROS;
        long failedAt = isCause ? previousAt : latestAt;
        return failedAt > lostAt - ASSUMED_DURATION_MICROS && failedAt < lostAt + Timeouts.WALL_TIME_LIMIT_MICROS
                ? failedAt
                : Long.MIN_VALUE;
    }
}
