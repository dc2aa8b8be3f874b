package io.fairbuzz.core.timing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PathClockTest {
    final PathClock parent = new PathClock(null);
    final PathClock clock = new PathClock(parent);

    @Test
    void disturbanceCostsTwiceItsLength() {
        clock.recordDisturbance(1000, 1050);

        assertThat(clock.getElapsedMicros(0, 2000)).isEqualTo(1900);
        assertThat(clock.getElapsedMicros(1070, 2000)).isEqualTo(900);
        assertThat(clock.hasStoppedSince(1100)).isTrue();
        assertThat(clock.hasStoppedSince(1101)).isFalse();
    }

    @Test
    void repeatedReportsOfOneDisturbanceCountOnce() {
        for (int now = 1100; now <= 2000; now += 100) {
            clock.recordDisturbance(1000, now);
            parent.recordDisturbance(now - 100, now);
        }

        assertThat(parent.getStoppedMicros(0, 10_000)).isEqualTo(2000);
        assertThat(clock.getStoppedMicros(0, 10_000)).isEqualTo(2000);
    }

    @Test
    void backoffEndsAfterTheReconnectAllowance() {
        parent.recordDisturbance(0, 30_000_000);

        assertThat(clock.getStoppedMicros(0, 100_000_000)).isEqualTo(37_000_000);
    }

    @Test
    void lateReportCoversTheStopsWithinIt() {
        clock.recordDisturbance(1500, 1510);
        clock.recordDisturbance(1000, 2000);
        parent.recordDisturbance(5000, 5100);

        assertThat(clock.getStoppedMicros(0, 10_000)).isEqualTo(2200);
    }
}
