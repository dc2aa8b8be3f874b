package io.fairbuzz.core.gateway;

/** The WebSocket control pings of one connection. A browser answers them outside the page's script, which therefore cannot delay them. */
final class ControlPings {
    private static final int SAMPLE_COUNT = 3;
    /** With enough samples, one text ping in this many has a control ping, because its pong costs a packet. */
    private static final int REFRESH_PERIOD = 8;
    /** A pong counts as having arrived at most this long after its earliest arrival, so that a pause cannot raise a sample. */
    static final long ARRIVAL_RESOLUTION_MICROS = 25_000;

    private final long[] samplesMicros = new long[SAMPLE_COUNT];
    private int sampleCount;
    private int lastId;
    private boolean pending;
    private long sentEarliest;
    private long sentLatest;
    private long answeredPingSentAt = Long.MIN_VALUE;

    /** Returns whether the text ping {@code id} gets a control ping. */
    boolean isDue(int id, boolean responseAwaited) {
        return !pending && (responseAwaited || sampleCount < SAMPLE_COUNT - 1 || id - lastId >= REFRESH_PERIOD);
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
        samplesMicros[sampleCount++ % SAMPLE_COUNT] =
                Math.max(0, Math.min(arrivedLatest, arrivedEarliest + ARRIVAL_RESOLUTION_MICROS) - sentLatest);
        return true;
    }

    /** Returns the lower median of the last samples, or 0 without any. */
    long getUsualRoundTripMicros() {
        long first = samplesMicros[0];
        long second = samplesMicros[1];
        return sampleCount == 1
                ? first
                : Math.clamp(samplesMicros[2], Math.min(first, second), Math.max(first, second));
    }

    /** Returns when the last answered ping was sent, at the earliest. */
    long getAnsweredPingSentAt() {
        return answeredPingSentAt;
    }
}
