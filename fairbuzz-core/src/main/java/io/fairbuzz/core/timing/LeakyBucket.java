package io.fairbuzz.core.timing;

/** A rate limit. Its content is a duration, which drains in real time. */
public final class LeakyBucket {
    private final long burstMicros;
    private final long maxDelayMicros;
    private long emptyAt = Long.MIN_VALUE / 2;

    /** Content up to {@code burstMicros} causes no delay. Content that would cause more than {@code maxDelayMicros} is discarded. */
    public LeakyBucket(long burstMicros, long maxDelayMicros) {
        this.burstMicros = burstMicros;
        this.maxDelayMicros = maxDelayMicros;
    }

    public void addCost(long now, long costMicros) {
        emptyAt = Math.min(Math.max(emptyAt, now) + costMicros, now + burstMicros + maxDelayMicros);
    }

    /** Returns the time from which the content is within the burst. */
    public long getReadyTime() {
        return emptyAt - burstMicros;
    }
}
