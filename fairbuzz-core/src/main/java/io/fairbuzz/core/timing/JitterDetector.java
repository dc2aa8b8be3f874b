package io.fairbuzz.core.timing;

/**
 * Detects a link whose round trip rises often. Such links also stall for many seconds without warning, and then recover
 * (journal/deadline-policy.md). Only probes are samples, because a display acknowledgement includes rendering time.
 */
public final class JitterDetector {
    private static final long MIN_RISE_MICROS = 25_000;
    private static final int WINDOW_SAMPLE_COUNT = 16;
    private static final int UNSTABLE_RISE_COUNT = 3;
    private static final int UNSTABLE_AWAY_TIMEOUT_FACTOR = 4;

    /** One bit for each sample in the window. */
    private int riseBits;

    private int sampleCount;
    private long previousMaxMicros;

    /** Adds a round trip between {@code minMicros} and {@code maxMicros}. A pause, which widens it, causes no rise. */
    public void addSample(long minMicros, long maxMicros) {
        boolean rose = sampleCount > 0 && minMicros - previousMaxMicros > MIN_RISE_MICROS;
        riseBits = ((riseBits << 1) | (rose ? 1 : 0)) & ((1 << WINDOW_SAMPLE_COUNT) - 1);
        sampleCount = Math.min(sampleCount + 1, WINDOW_SAMPLE_COUNT);
        previousMaxMicros = maxMicros;
    }

    /** An unstable link gets the largest allowance. */
    public boolean isUnstable() {
        return riseBits != 0 && Integer.bitCount(riseBits) * WINDOW_SAMPLE_COUNT >= UNSTABLE_RISE_COUNT * sampleCount;
    }

    /** Returns for how long a ping may be unanswered before the player is away. */
    public long getAwayTimeoutMicros(long maxLinkDelayMicros) {
        return isUnstable() ? UNSTABLE_AWAY_TIMEOUT_FACTOR * maxLinkDelayMicros : maxLinkDelayMicros;
    }
}
