package io.fairbuzz.core.timing;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Decides whether the connections that were recently reset, or closed for their silence, are too many for departures. A node
 * has one, because a shard may have only one of a failed proxy's players, and so does a shard, whose players may be spread over many nodes. Thread-safe.
 */
public final class MassLossDetector {
    /** Fewer players may be a party that leaves together, which must not hold a question for the whole presumed fault. */
    public static final int MIN_PLAYER_COUNT = 8;

    /** A report waits for the next heartbeat, and then has only the time of the latest loss. */
    public static final long MAX_REPORT_DELAY_MICROS = Timeouts.getHeartbeatMicros(false) + 500_000;

    /** A loss is reported as part of a mass loss within this time. */
    public static final long RETENTION_MICROS = getIntervalMicros(false) + MAX_REPORT_DELAY_MICROS;

    /** The distinct players who were lost within an interval. */
    private static final class RecentLosses {
        /** Oldest first. */
        private final SequencedMap<Object, Long> lossTimesByPlayer = new LinkedHashMap<>();

        /** Returns whether they are too many of {@code count}. */
        boolean addLoss(Object playerKey, boolean reset, int count, long now) {
            lossTimesByPlayer.putLast(playerKey, now);
            while (lossTimesByPlayer.firstEntry().getValue() < now - getIntervalMicros(reset)) {
                lossTimesByPlayer.pollFirstEntry();
            }
            return lossTimesByPlayer.size() >= Math.max(MIN_PLAYER_COUNT, SilenceCensus.getAlarmThreshold(count));
        }
    }

    private final RecentLosses resets = new RecentLosses();
    private final RecentLosses timeouts = new RecentLosses();

    private volatile long massLossAt = RemoteReading.NONE;

    /** Returns the time within which one fault ends its connections. A stall's are closed within a ping interval and a slow round trip. */
    public static long getIntervalMicros(boolean reset) {
        return Timeouts.SLOW_LINK_MICROS + (reset ? 0 : Timeouts.MAX_PING_INTERVAL_MICROS);
    }

    /** Returns whether this loss is one of many among {@code count} connections or players. */
    public synchronized boolean recordLoss(Object playerKey, boolean reset, int count, long now) {
        boolean many = (reset ? resets : timeouts).addLoss(playerKey, reset, count, now);
        massLossAt = many ? Math.max(massLossAt, now) : massLossAt;
        return many;
    }

    /** Returns the time of the last loss that was one of many, or {@link RemoteReading#NONE}. */
    public long getMassLossAt() {
        return massLossAt;
    }
}
