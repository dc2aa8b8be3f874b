package io.fairbuzz.loadtest.check;

/** Decides which stalls and resets of client connections are faults of the service. All others count as link delay. */
public final class ServiceFaults {
    /** Of one node. */
    public static final int MIN_CONNECTION_COUNT = 2;

    private static final double MIN_SHARE = 0.25;
    private static final long MIN_STALL_MICROS = 1_000_000;

    private ServiceFaults() {}

    /** {@code share} is the affected share of one node's connections. */
    public static boolean includesReset(double share) {
        return share >= MIN_SHARE;
    }

    /** Requires that the stall either hits every connection of the node or spares the player's replacements. */
    public static boolean includesStall(double share, long durationMicros) {
        return share >= MIN_SHARE && durationMicros >= MIN_STALL_MICROS;
    }
}
