package io.fairbuzz.server.gateway;

import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.function.LongSupplier;

/** Converts kernel receive timestamps, which are wall time, to upper bounds in monotonic time. Not thread-safe. */
final class WallClockConverter {
    /** The precision of {@link #offsetMicros}. */
    private static final long PRECISION_MICROS = 100;

    /** A smaller step of the wall clock may go undetected, so every result is this much later. */
    static final long MARGIN_MICROS = 1_000 + 2 * PRECISION_MICROS;

    private final InstantSource wallClock;
    private final LongSupplier monotonicClock;

    /** Wall time less monotonic time. Slewing changes both clocks alike, so only a step changes it. */
    private long offsetMicros;

    /** The last step precedes this time. */
    private long lastStepAtMicros;

    WallClockConverter(InstantSource wallClock, LongSupplier monotonicClock) {
        this.wallClock = wallClock;
        this.monotonicClock = monotonicClock;
        this.offsetMicros = measureOffset();
        this.lastStepAtMicros = monotonicClock.getAsLong();
    }

    /**
     * Returns a monotonic time by which input with {@code timestampMicros} had arrived. Call after reading the input.
     * The result is the current time if the timestamp is implausible, or the wall clock may have stepped since the arrival.
     *
     * @param earliestMicros the socket was empty at this monotonic time
     */
    long computeLatestArrival(long timestampMicros, long earliestMicros) {
        long truncatedWallMicros = wallClock.millis() * 1000;
        long nowMicros = monotonicClock.getAsLong();
        long truncationMicros = nowMicros + offsetMicros - truncatedWallMicros;
        if (truncationMicros < -PRECISION_MICROS || truncationMicros > 1_000 + PRECISION_MICROS) {
            // A pause between the two readings has the same effect, but leaves the offset unchanged.
            long newOffsetMicros = measureOffset();
            if (Math.abs(newOffsetMicros - offsetMicros) > PRECISION_MICROS) {
                offsetMicros = newOffsetMicros;
                lastStepAtMicros = monotonicClock.getAsLong();
            }
        }
        long arrivalMicros = timestampMicros - offsetMicros + MARGIN_MICROS;
        return earliestMicros <= lastStepAtMicros || arrivalMicros < earliestMicros
                ? nowMicros
                : Math.min(arrivalMicros, nowMicros);
    }

    /** A pause lowers a reading, and a low offset only makes results later. */
    private long measureOffset() {
        long maxOffsetMicros = Long.MIN_VALUE;
        for (int count = 0; count < 3; count++) {
            Instant wallTime = wallClock.instant();
            long nowMicros = monotonicClock.getAsLong();
            maxOffsetMicros = Math.max(maxOffsetMicros, ChronoUnit.MICROS.between(Instant.EPOCH, wallTime) - nowMicros);
        }
        return maxOffsetMicros;
    }
}
