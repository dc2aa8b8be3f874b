package io.fairbuzz.loadtest.workload;

/**
 * One player of a run. Churn replaces the player in {@code slot} by one of the next {@code generation}.
 *
 * @param joinMicros time from the start of round 1, or {@link #INITIAL}
 * @param leaveMicros time from the start of round 1, or {@link #NEVER}
 */
public record PlayerPlan(int slot, int generation, int roomIndex, long joinMicros, long leaveMicros) {
    public static final long INITIAL = Long.MIN_VALUE;
    public static final long NEVER = Long.MAX_VALUE;

    /** Identifies the player in {@link Draws}. For an initial player it equals {@code slot}. */
    public long key() {
        return (long) generation << 32 | slot;
    }

    public String playerId() {
        return formatPlayerId(slot, generation);
    }

    public static String formatPlayerId(int slot, int generation) {
        return generation == 0 ? "p" + slot : "p" + slot + "-" + generation;
    }
}
