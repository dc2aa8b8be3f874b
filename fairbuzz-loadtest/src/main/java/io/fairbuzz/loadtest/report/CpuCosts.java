package io.fairbuzz.loadtest.report;

import org.jspecify.annotations.Nullable;

/**
 * CPU time for each player, as the median of the rounds. A field is null if it was not measured.
 *
 * @param serverBurstMicros of all local nodes, in the 2 s after a round starts
 * @param generatorBurstMicros of all workers, in the same 2 s
 * @param serverIdleMicrosPerSecond of all local nodes, shortly before the next round
 */
public record CpuCosts(
        @Nullable Double serverBurstMicros,
        @Nullable Double generatorBurstMicros,
        @Nullable Double serverIdleMicrosPerSecond) {
    public static final CpuCosts UNMEASURED = new CpuCosts(null, null, null);
}
