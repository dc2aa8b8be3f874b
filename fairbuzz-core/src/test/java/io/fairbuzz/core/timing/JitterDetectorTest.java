package io.fairbuzz.core.timing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class JitterDetectorTest {
    private final JitterDetector detector = new JitterDetector();

    @Test
    void handoffsLeaveALinkStable() {
        addSamples(80, 90, 80, 95, 80, 85, 900, 900, 80, 490, 80, 900, 80);
        assertThat(detector.getAwayTimeoutMicros(3_000_000)).isEqualTo(3_000_000);
    }

    @Test
    void frequentChangesMakeALinkUnstableUntilTheyLeaveTheWindow() {
        addSamples(50, 100, 60, 140, 70, 110);
        assertThat(detector.getAwayTimeoutMicros(3_000_000)).isEqualTo(12_000_000);

        addSamples(IntStream.generate(() -> 60).limit(16).toArray());
        assertThat(detector.isUnstable()).isFalse();
    }

    @Test
    void serverPausesCauseNoChange() {
        for (int pause = 0; pause < 8; pause++) {
            detector.addSample(-120_000, 280_000);
            addSamples(80);
        }
        assertThat(detector.isUnstable()).isFalse();
    }

    private void addSamples(int... roundTripsMillis) {
        for (int millis : roundTripsMillis) {
            detector.addSample(millis * 1000L, millis * 1000L);
        }
    }
}
