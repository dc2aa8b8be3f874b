package io.fairbuzz.core.timing;

/**
 * Detects a link whose round trip changes often. Such links also stall for many seconds without warning, and then recover
 * (journal/deadline-policy.md). Only probes are samples, because a display acknowledgement includes rendering time.
 */
public final class JitterDetector {
    private static final long MIN_CHANGE_MICROS = 20_000;

    /** A larger change is a handoff or a stall, which {@link DelayEstimator} covers. */
    private static final long MAX_CHANGE_MICROS = 300_000;

    private static final int WINDOW_SAMPLE_COUNT = 16;
    private static final int UNSTABLE_CHANGE_COUNT = 3;
    private static final int UNSTABLE_AWAY_TIMEOUT_FACTOR = 4;

    /** One bit for each sample in the window. */
    private int changeBits;

    private int sampleCount;
    private long previousMinMicros;
    private long previousMaxMicros;

    /** Adds a round trip between {@code minMicros} and {@code maxMicros}. A pause, which widens it, causes no change. */
    public void addSample(long minMicros, long maxMicros) {
        long changeMicros = Math.max(minMicros - previousMaxMicros, previousMinMicros - maxMicros);
        boolean changed = sampleCount > 0 && changeMicros > MIN_CHANGE_MICROS && changeMicros <= MAX_CHANGE_MICROS;
        changeBits = ((changeBits << 1) | (changed ? 1 : 0)) & ((1 << WINDOW_SAMPLE_COUNT) - 1);
        sampleCount = Math.min(sampleCount + 1, WINDOW_SAMPLE_COUNT);
        previousMinMicros = minMicros;
        previousMaxMicros = maxMicros;
    }

    /** An unstable link gets the largest allowance. */
    public boolean isUnstable() {
        return changeBits != 0
                && Integer.bitCount(changeBits) * WINDOW_SAMPLE_COUNT >= UNSTABLE_CHANGE_COUNT * sampleCount;
    }

    /** Returns for how long a ping may be unanswered before the player is away. */
    public long getAwayTimeoutMicros(long maxLinkDelayMicros) {
        return isUnstable() ? UNSTABLE_AWAY_TIMEOUT_FACTOR * maxLinkDelayMicros : maxLinkDelayMicros;
    }
}
