package io.fairbuzz.core.gateway;

/** The WebSocket control pings of one connection. A browser answers them outside the page's script, which therefore cannot delay them. */
final class ControlPings {
    private static final int MIN_SAMPLE_COUNT = 3;
    /** With enough samples, one text ping in this many has a control ping, because its pong costs a packet. */
    private static final int REFRESH_PERIOD = 8;
    /** A pong counts as having arrived at most this long after its earliest arrival, so that a pause cannot raise a sample. */
    static final long ARRIVAL_RESOLUTION_MICROS = 25_000;

    private long minRoundTripMicros;
    private int sampleCount;
    private int lastId;
    private boolean pending;
    private long sentEarliest;
    private long sentLatest;
    private long answeredPingSentAt = Long.MIN_VALUE;

    /** Returns whether the text ping {@code id} gets a control ping. */
    boolean isDue(int id, boolean responseAwaited) {
        return !pending && (responseAwaited || sampleCount < MIN_SAMPLE_COUNT || id - lastId >= REFRESH_PERIOD);
    }

    void recordPing(int id, long earliest, long latest) {
        lastId = id;
        pending = true;
        sentEarliest = earliest;
        sentLatest = latest;
    }

    /** Returns false for a pong that answers no ping. */
    boolean recordPong(int id, long arrivedEarliest, long arrivedLatest) {
        if (!pending || id != lastId) {
            return false;
        }
        pending = false;
        answeredPingSentAt = sentEarliest;
        long sampleMicros =
                Math.max(0, Math.min(arrivedLatest, arrivedEarliest + ARRIVAL_RESOLUTION_MICROS) - sentLatest);
        minRoundTripMicros = sampleCount++ == 0 ? sampleMicros : Math.min(minRoundTripMicros, sampleMicros);
        return true;
    }

    /** Returns 0 without a sample. */
    long getMinRoundTripMicros() {
        return minRoundTripMicros;
    }

    /** Returns when the last answered ping was sent, at the earliest. */
    long getAnsweredPingSentAt() {
        return answeredPingSentAt;
    }
}
