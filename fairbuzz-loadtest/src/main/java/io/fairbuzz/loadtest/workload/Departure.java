package io.fairbuzz.loadtest.workload;

import java.util.Locale;
import java.util.SplittableRandom;

/**
 * An event that ends or interrupts the connections of one player.
 *
 * @param startMicros time from the start of round 1
 * @param durationMicros the length of a lock, an outage or a stall; otherwise 0
 * @param selector a number from 0 to 1 that selects the variant: the stalled connection, or whether the platform reports a network change
 */
public record Departure(Kind kind, long startMicros, long durationMicros, double selector) {
    /** A workload names them in lower case. The durations are assumptions, not measurements. */
    public enum Kind {
        CLOSE_PAGE(0, 0),
        CRASH(0, 0),
        RELOAD(0, 0),
        LOCK(5_000, 60_000),
        NETWORK_CHANGE(500, 3_000),
        CONNECTION_STALL(500, 10_000);

        private final long minDurationMillis;
        private final long maxDurationMillis;

        Kind(long minDurationMillis, long maxDurationMillis) {
            this.minDurationMillis = minDurationMillis;
            this.maxDurationMillis = maxDurationMillis;
        }

        String getJsonName() {
            return name().toLowerCase(Locale.ROOT);
        }

        long drawDurationMicros(SplittableRandom random) {
            return random.nextLong(1000 * minDurationMillis, 1000 * maxDurationMillis + 1);
        }
    }
}
