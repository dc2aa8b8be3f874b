package io.fairbuzz.core.timing;

import io.fairbuzz.core.model.RoomSettings;

/**
 * Predicts one connection's link delay from a decaying peak of its round trips. A spike above the link's base
 * round trip counts many times over, because links that spike also stall for seconds
 * (journal/decisions/deadline-policy.md).
 *
 * <p>A sample is an interval, which a server pause widens. The peak takes its lower bound and the base its upper bound,
 * so a pause of any length cannot raise the prediction. The caller keeps the interval narrow with the kernel's arrival
 * time, so that a pause hides no spike either.
 */
public final class DelayEstimator {
    private static final double PEAK_HALF_LIFE_MICROS = 6_000_000;
    private static final long MARGIN_MICROS = 50_000;

    /** A peak up to this far above the base is jitter and not a spike. */
    private static final long MAX_JITTER_MICROS = 30_000;

    private static final long SPIKE_GAIN = 48;

    private long baseMicros = Long.MAX_VALUE;
    private long peakMicros;
    private long peakAt;
    private long lastMinMicros;
    private long previousMinMicros;

    /** Adds a round trip that lies between {@code minMicros}, which may be negative, and {@code maxMicros}. */
    public void addSample(long now, long minMicros, long maxMicros) {
        previousMinMicros = lastMinMicros;
        lastMinMicros = Math.max(0, minMicros);
        baseMicros = Math.min(baseMicros, maxMicros);
        if (minMicros >= getPeakMicros(now)) {
            peakMicros = minMicros;
            peakAt = now;
        }
    }

    /** Returns the predicted delay before clamping. */
    public long predictDelayMicros(long now) {
        long decayedPeakMicros = getPeakMicros(now);
        long spikeMicros = Math.max(MAX_JITTER_MICROS, decayedPeakMicros - baseMicros) - MAX_JITTER_MICROS;
        return decayedPeakMicros * 3 / 2 + SPIKE_GAIN * spikeMicros + MARGIN_MICROS;
    }

    public long getAllowanceMicros(long now, RoomSettings settings) {
        return Math.clamp(predictDelayMicros(now), settings.minAllowanceMicros(), settings.maxLinkDelayMicros());
    }

    /** Returns the longer of the last two round trips without pauses, or that of a slow link without a sample. */
    public long getRecentRoundTripMicros() {
        // These two are lower bounds, which can be less than any real round trip.
        return Math.max(getBaseRoundTripMicros(), Math.max(lastMinMicros, previousMinMicros));
    }

    /** Returns the shortest round trip, or that of a slow link without a sample. */
    public long getBaseRoundTripMicros() {
        return baseMicros == Long.MAX_VALUE ? Timeouts.SLOW_LINK_MICROS : baseMicros;
    }

    /** The peak decays toward the base, so that a steady link has a steady prediction. */
    private long getPeakMicros(long now) {
        if (peakMicros <= baseMicros) {
            return peakMicros;
        }
        return baseMicros + (long) ((peakMicros - baseMicros) * Math.pow(0.5, (now - peakAt) / PEAK_HALF_LIFE_MICROS));
    }
}
