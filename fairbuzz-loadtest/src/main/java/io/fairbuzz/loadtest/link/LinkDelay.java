package io.fairbuzz.loadtest.link;

/** The delay of a link, in either direction. */
@FunctionalInterface
public interface LinkDelay {
    /** Returns the one-way delay of a frame that is sent at {@code timeMicros}. */
    long drawOneWayMicros(long timeMicros);
}
