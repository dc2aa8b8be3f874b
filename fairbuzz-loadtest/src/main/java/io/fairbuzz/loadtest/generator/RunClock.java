package io.fairbuzz.loadtest.generator;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.TimeUnit;

/**
 * A monotonic clock in microseconds since the epoch. It reads the wall clock once, so that workers share a time base
 * and a later step of the wall clock has no effect.
 */
final class RunClock {
    private static final long OFFSET_MICROS = measureOffsetMicros();

    private RunClock() {}

    static long getTimeMicros() {
        return OFFSET_MICROS + System.nanoTime() / 1000;
    }

    static void sleepUntil(long timeMicros) throws InterruptedException {
        TimeUnit.MICROSECONDS.sleep(timeMicros - getTimeMicros());
    }

    static long convertToNanoTime(long timeMicros) {
        return (timeMicros - OFFSET_MICROS) * 1000;
    }

    /** A delay between the two clock reads only lowers a sample, so the highest is the most accurate. */
    private static long measureOffsetMicros() {
        long offsetMicros = Long.MIN_VALUE;
        for (int sample = 0; sample < 10; sample++) {
            long wallMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
            offsetMicros = Math.max(offsetMicros, wallMicros - System.nanoTime() / 1000);
        }
        return offsetMicros;
    }
}
