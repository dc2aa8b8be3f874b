package io.fairbuzz.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UtilizationMeterTest {
    private final UtilizationMeter meter = new UtilizationMeter(0);

    @ParameterizedTest
    @CsvSource({"600, false", "800, true"})
    void isBusyAboveTheSpareUtilization(long workMicrosPerMilli, boolean expected) {
        for (long startMicros = 0; startMicros < 2_000_000; startMicros += 1_000) {
            meter.recordWait(startMicros + workMicrosPerMilli, startMicros + 1_000);
        }

        assertThat(meter.isBusy(2_000_000)).isEqualTo(expected);
    }

    @Test
    void loopThatNeverWaitsIsBusyUntilItHasWaited() {
        assertThat(meter.isBusy(100_000)).isFalse();
        assertThat(meter.isBusy(1_000_000)).isTrue();

        meter.recordWait(1_000_000, 1_100_000);

        assertThat(meter.isBusy(1_100_000)).isFalse();
    }
}
