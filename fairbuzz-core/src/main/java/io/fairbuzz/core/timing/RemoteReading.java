package io.fairbuzz.core.timing;

/** Another process's clock showed at least {@code reading} when this one showed {@code receivedAt}. */
public record RemoteReading(long reading, long receivedAt) {
    /** Stands for an absent reading in a message. */
    public static final long NONE = Long.MIN_VALUE;

    /** Two clocks differ in rate by less than one part in this many. */
    public static final long DRIFT_DIVISOR = 500;

    /** Returns a lower bound on the other clock at the local {@code time}, which may precede {@code receivedAt}. */
    public long getMinReading(long time) {
        return reading + (time - receivedAt) - Math.abs(time - receivedAt) / DRIFT_DIVISOR;
    }
}
