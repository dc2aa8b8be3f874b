package io.fairbuzz.server.gateway;

/** Detects that a kernel queue, whose entries have no timestamps, has had work left after every turn for 500 ms. */
final class OverloadDetector {
    /** Work that has waited for this long is an overload. */
    static final long OVERLOAD_MICROS = 500_000;

    private boolean hasBacklog;
    private long backlogSinceMicros;

    /** Call after each turn of the queue. */
    void recordTurn(boolean hasRemainingWork, long nowMicros) {
        if (!hasBacklog) {
            backlogSinceMicros = nowMicros;
        }
        hasBacklog = hasRemainingWork;
    }

    boolean isOverloaded(long nowMicros) {
        return hasBacklog && nowMicros - backlogSinceMicros > OVERLOAD_MICROS;
    }
}
