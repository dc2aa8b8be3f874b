package io.fairbuzz.server.memory;

import io.fairbuzz.core.timing.LeakyBucket;
import java.util.concurrent.TimeUnit;

/** Spreads work over time at {@code bytesPerSecond}, after a short initial burst. Thread-safe. */
public final class RatePacer {
    private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final long bytesPerSecond;
    private final LeakyBucket reservations = new LeakyBucket();

    public RatePacer(long bytesPerSecond) {
        this.bytesPerSecond = bytesPerSecond;
    }

    /** Returns the nanoseconds for which the caller must pause for {@code byteCount}, possibly 0. */
    public synchronized long reserveBytes(long byteCount, long nowNanos) {
        reservations.addCost(TimeUnit.SECONDS.toNanos(byteCount) / bytesPerSecond, nowNanos);
        return Math.max(0, reservations.getLevel(nowNanos) - BURST_NANOS);
    }
}
