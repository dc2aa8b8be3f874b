package io.fairbuzz.server.gateway;

/**
 * The time for which a queue of one event loop has had work left after each of its turns.
 *
 * <p>Reads and due pings have no time limit, so on a saturated loop a fixed slice would starve the prompts, receipts and
 * rulings that end the overload. The slice therefore grows with the backlog's age.
 */
final class Backlog {
    static final long MAX_LAG_MICROS = 250_000;

    private static final long MIN_SLICE_MICROS = 1_000;
    private static final long MAX_SLICE_MICROS = 100_000;

    /** Longer than any fan-out of a loop that is within its capacity. */
    private static final long SLICE_GROWTH_DELAY_MICROS = 200_000;

    private static final long OVERLOAD_MICROS = 500_000;

    private boolean present;
    private long sinceMicros;

    /** Call after each turn of the queue. */
    void recordTurn(boolean hasRemainingWork, long nowMicros) {
        if (!present) {
            sinceMicros = nowMicros;
        }
        present = hasRemainingWork;
    }

    long getSliceMicros(long nowMicros) {
        return Math.clamp(getAgeMicros(nowMicros) - SLICE_GROWTH_DELAY_MICROS, MIN_SLICE_MICROS, MAX_SLICE_MICROS);
    }

    /** Returns whether further prompts would delay the answers and rulings of the questions that are open. */
    boolean isBehind(long nowMicros) {
        return getAgeMicros(nowMicros) > MAX_LAG_MICROS;
    }

    boolean isOverloaded(long nowMicros) {
        return getAgeMicros(nowMicros) > OVERLOAD_MICROS;
    }

    private long getAgeMicros(long nowMicros) {
        return present ? nowMicros - sinceMicros : 0;
    }
}
