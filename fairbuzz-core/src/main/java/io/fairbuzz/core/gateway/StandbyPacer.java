package io.fairbuzz.core.gateway;

import io.fairbuzz.core.timing.LeakyBucket;

/**
 * Limits the rate at which one gateway's players dial standbys. A node cannot tell a standby's TLS handshake from that of
 * a player without any connection, so the limit applies at the source. See journal/decisions/standby-permits.md.
 */
final class StandbyPacer {
    /** The clients' own delays spread this many dials at less than the permitted rate. */
    private static final int MAX_UNPACED_CONNECTION_COUNT = 1_000;

    /** At about 1.2 ms for each handshake and join, 200 dials a second take a quarter of a core. */
    private static final double MAX_PERMITS_PER_SECOND = 200;

    private static final double MIN_PERMITS_PER_SECOND = 10;

    /** The rate halves in this much time of an overload, and otherwise grows linearly, from its minimum to its maximum in 38 s. */
    private static final double HALF_LIFE_SECONDS = 0.5;

    private static final double RATE_GROWTH_PER_SECOND = 5;

    private static final long MAX_BURST_MICROS = 500_000;

    /** A client replaces an attempt after this long. */
    private static final long INITIAL_BACKOFF_MICROS = 8_000_000;

    /** Keeps clients that never dial a standby from using up the permits. */
    private static final long MAX_BACKOFF_MICROS = 300_000_000;

    /** The permits of one main connection since its player last had a standby. */
    static final class Backoff {
        private long delayMicros;
        private long endsAt = Long.MIN_VALUE;

        void reset() {
            delayMicros = 0;
            endsAt = Long.MIN_VALUE;
        }
    }

    private final LeakyBucket permits = new LeakyBucket();
    private boolean pacing;
    private boolean suspended;
    private double permitsPerSecond = MAX_PERMITS_PER_SECOND;
    private long tickedAt = Long.MIN_VALUE / 2;

    /** No permit is granted while the gateway is {@code prompting} or {@code overloaded}, and fewer after an overload. */
    void startTick(int mainConnectionCount, boolean prompting, boolean overloaded, long now) {
        double seconds = Math.min(1, (now - tickedAt) / 1e6);
        tickedAt = now;
        permitsPerSecond = Math.clamp(
                overloaded
                        ? permitsPerSecond * Math.pow(0.5, seconds / HALF_LIFE_SECONDS)
                        : permitsPerSecond + RATE_GROWTH_PER_SECOND * seconds,
                MIN_PERMITS_PER_SECOND,
                MAX_PERMITS_PER_SECOND);
        pacing = mainConnectionCount > MAX_UNPACED_CONNECTION_COUNT;
        suspended = prompting || overloaded;
    }

    /** Returns the permit for a main connection's ping. A standby is {@code needed} if the player has none and is not busy with a question. */
    StandbyPermit acquirePermit(Backoff backoff, boolean needed, long now) {
        if (!pacing) {
            return StandbyPermit.NOT_REQUIRED;
        }
        if (!needed || suspended || now < backoff.endsAt || permits.getLevel(now) >= MAX_BURST_MICROS) {
            return StandbyPermit.WITHHELD;
        }
        permits.addCost((long) (1e6 / permitsPerSecond), now);
        backoff.delayMicros = Math.clamp(2 * backoff.delayMicros, INITIAL_BACKOFF_MICROS, MAX_BACKOFF_MICROS);
        backoff.endsAt = now + backoff.delayMicros;
        return StandbyPermit.GRANTED;
    }
}
