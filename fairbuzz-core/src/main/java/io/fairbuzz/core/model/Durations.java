package io.fairbuzz.core.model;

/** Conventions for durations, which are {@code long} microseconds unless their name has another unit. */
public final class Durations {
    /** A duration that no process could measure. */
    public static final long UNKNOWN = -1;

    private Durations() {}

    public static long toMillis(long micros) {
        return micros / 1000;
    }
}
