package io.fairbuzz.core.gateway;

/**
 * Estimates the delay that a queue outside the process, as in a saturated network stack or proxy, adds to all of a
 * gateway's round trips. A hedge triples a player's packets, so hedging every player would sustain that queue. See
 * journal/decisions/packets.md.
 */
final class QueueDelayEstimator {
    /** The weight of one sample in the moving average is the inverse of this count. */
    private static final int SAMPLE_COUNT = 32;

    /** Rendering, jitter and the players in a handoff raise the average by less. */
    private static final long USUAL_EXCESS_MICROS = 100_000;

    /** The hedge then still precedes the close of a connection that has been silent for 3 s. */
    private static final long MAX_DELAY_MICROS = 2_200_000;

    /** A queue keeps delivering replies. Without any for this long, the path has failed, and hedges are needed. */
    private static final long SAMPLE_LIFETIME_MICROS = 300_000;

    private long meanExcessMicros;
    private long expiresAt = Long.MIN_VALUE;

    /** {@code excessMicros} is a lower bound on a round trip, less the connection's shortest one. */
    void addSample(long excessMicros, long arrivedAt) {
        long sampleMicros = Math.clamp(excessMicros, 0, USUAL_EXCESS_MICROS + MAX_DELAY_MICROS);
        meanExcessMicros += (sampleMicros - meanExcessMicros) / SAMPLE_COUNT;
        expiresAt = Math.max(expiresAt, arrivedAt + SAMPLE_LIFETIME_MICROS);
    }

    long getDelayMicros(long drainedAt) {
        return drainedAt < expiresAt ? Math.max(0, meanExcessMicros - USUAL_EXCESS_MICROS) : 0;
    }
}
