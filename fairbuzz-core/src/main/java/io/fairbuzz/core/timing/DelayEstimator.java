package io.fairbuzz.core.timing;

import io.fairbuzz.core.model.RoomSettings;

/** Predicts one connection's link delay from a slowly decaying peak of its round trips. */
public final class DelayEstimator {
    /** A sample whose bounds differ by more than this overlapped a pause. */
    private static final long MAX_SAMPLE_UNCERTAINTY_MICROS = 20_000;

    private static final double PEAK_HALF_LIFE_MICROS = 30_000_000;
    private static final long MARGIN_MICROS = 50_000;

    private long peakMicros;
    private long peakAt;
    private long lastMaxMicros;
    private long previousMaxMicros;

    /** Adds a round trip that lies between {@code minMicros} and {@code maxMicros}. */
    public void addSample(long now, long minMicros, long maxMicros) {
        previousMaxMicros = lastMaxMicros;
        lastMaxMicros = maxMicros;
        if (maxMicros - minMicros <= MAX_SAMPLE_UNCERTAINTY_MICROS && maxMicros >= getPeakMicros(now)) {
            peakMicros = maxMicros;
            peakAt = now;
        }
    }

    /** Returns the predicted delay before clamping. */
    public long predictDelayMicros(long now) {
        return getPeakMicros(now) * 3 / 2 + MARGIN_MICROS;
    }

    public long getAllowanceMicros(long now, RoomSettings settings) {
        return Math.clamp(predictDelayMicros(now), settings.minAllowanceMicros(), settings.maxLinkDelayMicros());
    }

    /** Returns the longest delay that the last two round trips can explain. */
    public long getExplainedDelayMicros() {
        return Math.max(lastMaxMicros, previousMaxMicros);
    }

    private long getPeakMicros(long now) {
        return peakMicros == 0 ? 0 : (long) (peakMicros * Math.pow(0.5, (now - peakAt) / PEAK_HALF_LIFE_MICROS));
    }
}
