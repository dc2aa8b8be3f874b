package io.fairbuzz.core.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PromptRateLimitTest {
    private static final int GROUP_SIZE = 50;

    private final PromptRateLimit limit = new PromptRateLimit();
    private long now;

    @Test
    void doesNotDelayABurstWithinCapacity() {
        assertThat(sendBurst(4_000, 20)).isEqualTo(80_000);
        assertThat(sendBurst(4_000, 20)).isEqualTo(80_000);
    }

    @Test
    void spreadsTheSameBurstOnASlowMachine() {
        assertThat(sendBurst(4_000, 50)).isBetween(1_500_000L, 1_800_000L);
        now += 1_000_000;
        assertThat(sendBurst(1_000, 50)).isEqualTo(50_000);
    }

    @Test
    void doesNotTakeAPauseForASlowMachine() {
        sendBurst(4_000, 20);
        limit.recordGroup(GROUP_SIZE, now, now + 5_000_000, 0);
        now += 5_000_000;
        assertThat(sendBurst(4_000, 20)).isEqualTo(80_000);
    }

    /** Returns the burst's duration. */
    private long sendBurst(int promptCount, long writeMicros) {
        long burstStartedAt = now;
        for (int queuedCount = promptCount - GROUP_SIZE; queuedCount >= 0; queuedCount -= GROUP_SIZE) {
            while (!limit.isReady(now)) {
                now += 5_000;
            }
            long startedAt = now;
            now += GROUP_SIZE * writeMicros;
            limit.recordGroup(GROUP_SIZE, startedAt, now, queuedCount);
        }
        return now - burstStartedAt;
    }
}
