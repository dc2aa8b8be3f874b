package io.fairbuzz.loadtest.faults;

import java.time.Duration;

/**
 * Three zones of a local cluster that are far apart. The nodes are assigned to them in rotation. The first two zones are the
 * nearest pair, the last two the farthest, and the remaining pair has the mean round trip.
 */
public record Regions(long minRoundTripMicros, long maxRoundTripMicros) {
    /** The nodes are in one zone, without delay. */
    public static final Regions NONE = new Regions(0, 0);

    private static final int ZONE_COUNT = 3;

    public static String getZone(int nodeIndex) {
        return "region-" + (1 + nodeIndex % ZONE_COUNT);
    }

    Duration getOneWayDelay(int nodeIndex, int otherNodeIndex) {
        int zone = nodeIndex % ZONE_COUNT;
        int otherZone = otherNodeIndex % ZONE_COUNT;
        long roundTripMicros =
                minRoundTripMicros + (maxRoundTripMicros - minRoundTripMicros) * (zone + otherZone - 1) / 2;
        return zone == otherZone ? Duration.ZERO : Duration.ofNanos(roundTripMicros * 1000 / 2);
    }
}
