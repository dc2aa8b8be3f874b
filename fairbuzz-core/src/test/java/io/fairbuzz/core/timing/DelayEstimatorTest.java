package io.fairbuzz.core.timing;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.model.RoomSettings;
import org.junit.jupiter.api.Test;

class DelayEstimatorTest {
    private static final RoomSettings SETTINGS = new RoomSettings(1_200_000, 3_000_000);

    private final DelayEstimator estimator = new DelayEstimator();

    @Test
    void linkWithoutSamplesGetsTheFloor() {
        assertThat(estimator.getAllowanceMicros(0, SETTINGS)).isEqualTo(1_200_000);
    }

    @Test
    void jitterOnASlowLinkIsNotASpike() {
        estimator.addSample(0, 875_000, 875_000);
        estimator.addSample(0, 900_000, 900_000);
        assertThat(estimator.getAllowanceMicros(0, SETTINGS)).isEqualTo(1_400_000);
    }

    @Test
    void spikeRaisesTheAllowanceToTheCapUntilItDecays() {
        estimator.addSample(0, 80_000, 80_000);
        estimator.addSample(0, 300_000, 300_000);
        assertThat(estimator.getAllowanceMicros(5_000_000, SETTINGS)).isEqualTo(3_000_000);
        assertThat(estimator.getAllowanceMicros(60_000_000, SETTINGS)).isEqualTo(1_200_000);
    }

    @Test
    void sampleThatOverlapsAPauseChangesNeitherPeakNorBase() {
        estimator.addSample(0, 80_000, 80_000);
        estimator.addSample(0, 75_000, 90_000);
        estimator.addSample(0, -120_000, 280_000);
        assertThat(estimator.predictDelayMicros(0)).isEqualTo(170_000);
    }

    @Test
    void stallThatOverlapsAPauseStillRaisesTheAllowance() {
        estimator.addSample(0, 80_000, 80_000);
        estimator.addSample(0, 1_500_000, 1_700_000);
        assertThat(estimator.getAllowanceMicros(0, SETTINGS)).isEqualTo(3_000_000);
    }
}
