package io.fairbuzz.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BurstThrottleTest {
    private final BurstThrottle throttle = new BurstThrottle();
    private final long startNanos = System.nanoTime();

    @Test
    void delaysWorkOnlyAfterABacklog() {
        assertThat(throttle.getDelayNanos(startNanos, startNanos)).isZero();
        throttle.recordBacklog(startNanos);
        long delayNanos = throttle.getDelayNanos(startNanos, startNanos);
        assertThat(delayNanos).isPositive();
        assertThat(throttle.getDelayNanos(startNanos, startNanos + delayNanos)).isZero();
    }

    @Test
    void boundsTheDelayUnderALastingBacklog() {
        long limitNanos = startNanos + BurstThrottle.MAX_DELAY_NANOS;
        throttle.recordBacklog(limitNanos - 1);
        assertThat(throttle.getDelayNanos(startNanos, limitNanos - 1)).isEqualTo(1);
        assertThat(throttle.getDelayNanos(startNanos, limitNanos)).isZero();
    }
}
