package io.fairbuzz.core.timing;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Counts the players whose connections to one node were recently reset or closed for their silence. A shard may have only
 * one of a failed proxy's players, so the node tells every primary when they are too many for departures. Thread-safe.
 */
public final class MassLossDetector {
    /** The connections of one stall are closed within a ping interval and a slow round trip of each other. */
    public static final long INTERVAL_MICROS = Timeouts.MAX_PING_INTERVAL_MICROS + Timeouts.SLOW_LINK_MICROS;

    /** Fewer players may be a party that leaves together, which must not hold a question for the whole presumed fault. */
    public static final int MIN_PLAYER_COUNT = 8;

    /** Oldest first. */
    private final SequencedMap<String, Long> lossTimesByPlayer = new LinkedHashMap<>();

    private volatile long massLossAt = RemoteReading.NONE;

    /** {@code connectionCount} is the number of the node's remaining connections. */
    synchronized void recordLoss(String playerKey, int connectionCount, long now) {
        lossTimesByPlayer.putLast(playerKey, now);
        while (lossTimesByPlayer.firstEntry().getValue() < now - INTERVAL_MICROS) {
            lossTimesByPlayer.pollFirstEntry();
        }
        if (lossTimesByPlayer.size() >= Math.max(MIN_PLAYER_COUNT, SilenceCensus.getAlarmThreshold(connectionCount))) {
            massLossAt = Math.max(massLossAt, now);
        }
    }

    /** Returns the time of the last loss that was one of many, or {@link RemoteReading#NONE}. */
    public long getMassLossAt() {
        return massLossAt;
    }
}
