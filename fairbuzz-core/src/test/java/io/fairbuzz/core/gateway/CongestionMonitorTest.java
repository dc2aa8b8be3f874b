package io.fairbuzz.core.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CongestionMonitorTest {
    private static final long LATE_MICROS = 4_000_000;
    private static final long PONG_INTERVAL_MICROS = 4_000;

    private final CongestionMonitor monitor = new CongestionMonitor();
    private long now;

    @Test
    void burstsOfLatePongsAmongTimelyOnesAreNoCongestion() {
        for (int burst = 0; burst < 3; burst++) {
            assertThat(recordPongs(40, LATE_MICROS, 0)).isZero();
            assertThat(recordPongs(250, 0, PONG_INTERVAL_MICROS)).isZero();
        }
    }

    @Test
    void latePongsAreACongestionAfterHalfASecondUntilTimelyOnesReturn() {
        recordPongs(22, LATE_MICROS, 0);
        assertThat(recordPongs(124, LATE_MICROS, PONG_INTERVAL_MICROS)).isZero();
        assertThat(recordPongs(500, LATE_MICROS, PONG_INTERVAL_MICROS)).isEqualTo(500);

        assertThat(recordPongs(100, 0, PONG_INTERVAL_MICROS)).isEqualTo(21);
    }

    /** Returns after how many of the pongs the monitor reported a congestion. */
    private int recordPongs(int pongCount, long excessMicros, long intervalMicros) {
        int congestedCount = 0;
        for (int index = 0; index < pongCount; index++) {
            now += intervalMicros;
            monitor.recordPong(excessMicros, now);
            congestedCount += monitor.isCongested(now) ? 1 : 0;
        }
        return congestedCount;
    }
}
