package io.fairbuzz.core.timing;

import java.util.function.LongSupplier;

/**
 * The clock of one thread, which detects the thread's pauses. Timeouts for a peer use service time, which advances by
 * only one tick during a pause, so the thread reads its backlog before any of them expires.
 */
public final class ServiceClock {
    /** A delay beyond the tick interval counts as a pause from this length. */
    private static final long MIN_PAUSE_MICROS = 40_000;

    private final LongSupplier source;
    private final PathClock pathClock = new PathClock(null);
    private long tickIntervalMicros;
    private long observedAt;
    private long pausedMicros;
    private long pauseCount;

    /** {@code source} returns monotonic microseconds. */
    public ServiceClock(LongSupplier source, long tickIntervalMicros) {
        this.source = source;
        this.observedAt = source.getAsLong();
        this.tickIntervalMicros = tickIntervalMicros;
    }

    /** Sets the longest gap between two readings in a thread that is not paused. */
    public void setTickInterval(long micros) {
        tickIntervalMicros = micros;
    }

    public long readClock() {
        long now = source.getAsLong();
        recordReading(now);
        return now;
    }

    /** Records that the thread ran at {@code now}. */
    public void recordReading(long now) {
        long delayMicros = now - observedAt - tickIntervalMicros;
        observedAt = Math.max(observedAt, now);
        if (delayMicros >= MIN_PAUSE_MICROS) {
            pathClock.recordDisturbance(now - delayMicros, now);
            pausedMicros += delayMicros;
            pauseCount++;
        }
    }

    /** Returns the clock of every player whom this thread serves. Each pause is a disturbance on it. */
    public PathClock getPathClock() {
        return pathClock;
    }

    public long getServiceTime() {
        return observedAt - pausedMicros;
    }

    public long getPausedMicros() {
        return pausedMicros;
    }

    public long getPauseCount() {
        return pauseCount;
    }
}
