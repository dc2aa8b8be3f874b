package io.fairbuzz.core.timing;

import io.fairbuzz.core.model.Durations;

/**
 * The primary's observations of one answer. Times are on its clock.
 *
 * @param heldMicros for how long the gateway had the answer before it sent it, on its own clock
 * @param firstPromptedAt precedes the start of every timer of the player; {@link RemoteReading#NONE} if only the opening does
 * @param disturbanceMask the {@link io.fairbuzz.core.model.Disturbance}s that the primary has seen
 * @param exclusiveMicros for how long from the start of the fan-out no other gateway had sent a prompt
 * @param otherRoundTripMicros the shortest round trip of the player's other prompted connections, or {@link Long#MAX_VALUE}
 * @param rejoinExcluded whether the log proves that no earlier primary has seen the player rejoin during the question
 * @param zoneRoundTripMicros the usual round trip from the primary's node to the farthest other zone, or 0
 */
public record AnswerContext(
        long receivedAt,
        long heldMicros,
        long firstPromptedAt,
        int disturbanceMask,
        long exclusiveMicros,
        long otherRoundTripMicros,
        boolean rejoinExcluded,
        long zoneRoundTripMicros) {
    /** Two clocks differ in rate by at most one part in this many. */
    private static final long MAX_DRIFT_DIVISOR = 1000;

    /** For a show's question, which the gateways of other rooms have too. */
    public AnswerContext withoutExclusiveTime() {
        return new AnswerContext(
                receivedAt,
                heldMicros,
                firstPromptedAt,
                disturbanceMask,
                0,
                otherRoundTripMicros,
                rejoinExcluded,
                zoneRoundTripMicros);
    }

    /** The hold is subtracted, so the tolerance of the remaining round trip does not cover its drift. */
    public long getLatestArrival() {
        return receivedAt - heldMicros + heldMicros / MAX_DRIFT_DIVISOR;
    }

    /** Ignores the transit from the gateway. */
    long getEarliestArrival() {
        return receivedAt - heldMicros - heldMicros / MAX_DRIFT_DIVISOR;
    }

    /** Returns the longest possible time from {@link #firstPromptedAt} to the arrival, or {@link Durations#UNKNOWN}. */
    long getPromptAgeMicros() {
        return firstPromptedAt == RemoteReading.NONE
                ? Durations.UNKNOWN
                : Math.max(0, getLatestArrival() - firstPromptedAt);
    }
}
