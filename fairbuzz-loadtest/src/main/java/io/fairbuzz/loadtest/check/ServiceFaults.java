package io.fairbuzz.loadtest.check;

/** Decides which resets of client connections are faults of the service. All others count as the player's own close. */
public final class ServiceFaults {
    /** Of one node. */
    public static final int MIN_CONNECTION_COUNT = 2;

    private static final double MIN_SHARE = 0.25;

    private ServiceFaults() {}

    /** {@code share} is the affected share of one node's connections. */
    public static boolean includesReset(double share) {
        return share >= MIN_SHARE;
    }
}
