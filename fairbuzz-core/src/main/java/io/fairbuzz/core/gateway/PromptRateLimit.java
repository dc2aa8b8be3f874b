package io.fairbuzz.core.gateway;

import io.fairbuzz.core.timing.LeakyBucket;

/**
 * Spreads a burst of prompts whose answers would exceed the gateway's capacity. A backlog of answers appears only after
 * the prompts have left, so the capacity is predicted from the time that writing a prompt takes on this machine. See
 * journal/separate-machines.md.
 */
final class PromptRateLimit {
    /** A burst whose prompts can be written in this time is not delayed. */
    private static final long MAX_UNPACED_MICROS = 110_000;

    /** A player's answer, replication, receipt and ruling take this many times as long as the prompt. */
    private static final int ROUND_COST_FACTOR = 9;

    /** A write that took longer was paused. */
    private static final long MAX_WRITE_MICROS = 150;

    private static final int MIN_SAMPLE_COUNT = 512;

    /** Covers the interval between two ticks. */
    private static final long TOLERANCE_MICROS = 10_000;

    private final LeakyBucket bucket = new LeakyBucket();
    private long sampleCount;
    private long sampleMicros;

    /** The prompts sent since the queue was last empty. */
    private long burstCount;

    boolean isReady(long now) {
        return bucket.getLevel(now) <= TOLERANCE_MICROS;
    }

    /** Records that {@code sentCount} prompts were written from {@code startedAt} to {@code now}, and {@code queuedCount} remain. */
    void recordGroup(int sentCount, long startedAt, long now, long queuedCount) {
        if (sampleCount >= 4 * MIN_SAMPLE_COUNT) {
            sampleCount /= 2;
            sampleMicros /= 2;
        }
        sampleCount += sentCount;
        sampleMicros += Math.min(now - startedAt, sentCount * MAX_WRITE_MICROS);
        burstCount = queuedCount == 0 ? 0 : burstCount + sentCount;
        if (predictWriteMicros(burstCount + queuedCount) > MAX_UNPACED_MICROS) {
            bucket.addCost(ROUND_COST_FACTOR * predictWriteMicros(sentCount), startedAt);
        }
    }

    private long predictWriteMicros(long promptCount) {
        return promptCount * sampleMicros / Math.max(sampleCount, MIN_SAMPLE_COUNT);
    }
}
