package io.fairbuzz.client.player;

/** Measures time on a monotonic clock, and adds the time for which the device's sleep stopped that clock. */
final class Stopwatch {
    /** A smaller gain of the wall clock is treated as a clock adjustment. The browser SDK has the same limits. */
    private static final long MIN_SLEEP_MICROS = 250_000;

    /**
     * The largest {@code max_link_delay_ms}. The server refuses an answer that omits more time than this, so a larger
     * gain is safe to treat as a clock step.
     */
    private static final long MAX_SLEEP_MICROS = 30_000_000;

    private final Scheduler clock;
    private final long originMicros;
    private final long wallClockOffsetMicros;

    Stopwatch(Scheduler clock, long elapsedMicros) {
        this.clock = clock;
        this.originMicros = clock.getTimeMicros() - elapsedMicros;
        this.wallClockOffsetMicros = clock.getWallClockOffsetMicros();
    }

    long getElapsedMicros() {
        return clock.getTimeMicros() - getOriginMicros();
    }

    /** Returns the monotonic time at which the reading was 0, less the sleep since then. */
    long getOriginMicros() {
        long gainMicros = clock.getWallClockOffsetMicros() - wallClockOffsetMicros;
        return gainMicros > MIN_SLEEP_MICROS && gainMicros <= MAX_SLEEP_MICROS
                ? originMicros - gainMicros
                : originMicros;
    }
}
