package io.fairbuzz.server.gateway;

import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.function.LongSupplier;

/** Converts kernel receive timestamps, which are wall time, to bounds in monotonic time. Not thread-safe. */
final class WallClockConverter {
    /** The precision of {@link #offsetMicros}. */
    private static final long PRECISION_MICROS = 100;

    /** A smaller step of the wall clock may go undetected, so every bound is this much wider. */
    static final long MARGIN_MICROS = 1_000 + 2 * PRECISION_MICROS;

    private final InstantSource wallClock;
    private final LongSupplier monotonicClock;

    /** Wall time less monotonic time. Slewing changes both clocks alike, so only a step changes it. */
    private long offsetMicros;

    /** The lowest offset that the current arrival interval may have had, which gives the latest arrival. */
    private long minOffsetMicros = Long.MIN_VALUE / 2;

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
     * A step of the wall clock makes the result later by at most its size. An implausible timestamp gives the current time.
     *
     * @param earliestMicros the socket was empty at this monotonic time; it never decreases between calls
     */
    long computeLatestArrival(long timestampMicros, long earliestMicros) {
        if (earliestMicros > lastStepAtMicros) {
            minOffsetMicros = offsetMicros;
        }
        long truncatedWallMicros = wallClock.millis() * 1000;
        long nowMicros = monotonicClock.getAsLong();
        long truncationMicros = nowMicros + offsetMicros - truncatedWallMicros;
        if (truncationMicros < -PRECISION_MICROS || truncationMicros > 1_000 + PRECISION_MICROS) {
            // A pause between the two readings has the same effect, but leaves the offset unchanged.
            long newOffsetMicros = measureOffset();
            if (Math.abs(newOffsetMicros - offsetMicros) > PRECISION_MICROS) {
                offsetMicros = newOffsetMicros;
                minOffsetMicros = Math.min(minOffsetMicros, newOffsetMicros);
                lastStepAtMicros = monotonicClock.getAsLong();
            }
        }
        long arrivalMicros = timestampMicros - minOffsetMicros + MARGIN_MICROS;
        return arrivalMicros < earliestMicros ? nowMicros : Math.min(arrivalMicros, nowMicros);
    }

    /**
     * Returns a monotonic time before which the segment with {@code timestampMicros} had not arrived. Call after {@link
     * #computeLatestArrival}, which detects steps, with its {@code earliestMicros} and its result.
     */
    long computeEarliestArrival(long timestampMicros, long earliestMicros, long latestMicros) {
        long arrivalMicros = timestampMicros - offsetMicros - MARGIN_MICROS;
        return earliestMicros > lastStepAtMicros && arrivalMicros <= latestMicros
                ? Math.max(earliestMicros, arrivalMicros)
                : earliestMicros;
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
