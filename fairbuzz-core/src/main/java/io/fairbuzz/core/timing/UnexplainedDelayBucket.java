package io.fairbuzz.core.timing;

/**
 * One player's token bucket for delay that their other round trips do not explain. The charge for one answer is
 * capped, so a rare spike of any size passes, while steady under-reporting empties the bucket.
 */
public final class UnexplainedDelayBucket {
    private static final long TOLERANCE_MICROS = 25_000;
    private static final long MAX_CHARGE_MICROS = 60_000;
    private static final long REFILL_MICROS = 15_000;
    private static final long CAPACITY_MICROS = 110_000;

    private long tokenMicros = CAPACITY_MICROS;

    /** Charges one answer and returns whether to flag it. */
    public boolean chargeAnswer(long unexplainedMicros) {
        long remainingMicros = tokenMicros - Math.clamp(unexplainedMicros - TOLERANCE_MICROS, 0, MAX_CHARGE_MICROS);
        tokenMicros = Math.min(CAPACITY_MICROS, Math.max(0, remainingMicros) + REFILL_MICROS);
        return remainingMicros < 0;
    }
}
