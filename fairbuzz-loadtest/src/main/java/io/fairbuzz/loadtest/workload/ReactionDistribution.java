package io.fairbuzz.loadtest.workload;

import java.util.function.ToDoubleFunction;
import java.util.random.RandomGenerator;

/** Reaction times. A report is rounded down to a multiple of {@code quantumMicros}. */
public record ReactionDistribution(ToDoubleFunction<RandomGenerator> millisSampler, long quantumMicros) {
    public long drawMicros(RandomGenerator random) {
        return Math.round(millisSampler.applyAsDouble(random) * 1000);
    }

    public long quantizeMicros(long reactionMicros) {
        return reactionMicros - reactionMicros % quantumMicros;
    }
}
