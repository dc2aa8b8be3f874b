package io.fairbuzz.core.timing;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * One node's recent closes with code 1000 that do not state a leave. A restarting proxy sends them on many connections at
 * once, and a leaving player on their own. Thread-safe.
 */
public final class NormalCloses {
    /** Closes within this time count as simultaneous. */
    public static final long INTERVAL_MICROS = 200_000;

    // A proxy's close hits a quarter of the node's connections, within these limits.
    private static final int MIN_PLAYER_COUNT = 2;
    private static final int MAX_PLAYER_COUNT = 100;

    /** Oldest first. */
    private final SequencedMap<String, Long> closeTimesByPlayer = new LinkedHashMap<>();

    private long massCloseAt = Long.MIN_VALUE;

    synchronized void recordClose(String playerKey, int connectionCount, long now) {
        closeTimesByPlayer.putLast(playerKey, now);
        while (closeTimesByPlayer.firstEntry().getValue() < now - INTERVAL_MICROS) {
            closeTimesByPlayer.pollFirstEntry();
        }
        if (closeTimesByPlayer.size() >= Math.clamp(connectionCount / 4, MIN_PLAYER_COUNT, MAX_PLAYER_COUNT)) {
            massCloseAt = Math.max(massCloseAt, now);
        }
    }

    /** The result is final {@link #INTERVAL_MICROS} after {@code closedAt}. */
    synchronized boolean isPartOfMassClose(long closedAt) {
        return massCloseAt >= closedAt;
    }
}
