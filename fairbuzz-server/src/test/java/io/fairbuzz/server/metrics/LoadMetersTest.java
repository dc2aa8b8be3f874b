package io.fairbuzz.server.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.server.metrics.RoundStages.Stage;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class LoadMetersTest {
    private final MeterRegistry registry = new SimpleMeterRegistry();
    private final RoundStages stages = new RoundStages(registry);
    private final LagMeter lagMeter = new LagMeter(registry);
    private final LogSyncMeter syncMeter = new LogSyncMeter(registry);

    @Test
    void reportsABurstThatSpansHeartbeatsAsOneSample() {
        lagMeter.measureLag(3_000);
        recordDelays(Stage.SOCKET, 10, 10);
        assertThat(lagMeter.measureLag(4_000)).isNull();
        recordDelays(Stage.SOCKET, 10, 30);
        recordDelays(Stage.COMMIT, 1, 7);

        assertThat(lagMeter.measureLag(7_000)).isEqualTo(new LagMeter.Sample(1, 27));
        assertThat(lagMeter.measureLag(67_000)).isEqualTo(new LagMeter.Sample(1, 27));
        assertThat(lagMeter.measureLag(68_000)).isNull();
    }

    @Test
    void keepsTheLagOfABurstAfterItsStragglers() {
        recordDelays(Stage.SOCKET, 400, 200);
        lagMeter.measureLag(4_000);
        recordDelays(Stage.SOCKET, 20, 5);
        assertThat(lagMeter.measureLag(8_000)).isEqualTo(new LagMeter.Sample(1, 200));

        recordDelays(Stage.SOCKET, 20, 5);
        assertThat(lagMeter.measureLag(65_000)).isEqualTo(new LagMeter.Sample(2, 5));
    }

    @Test
    void ignoresAFewAnswers() {
        recordDelays(Stage.SOCKET, 7, 500);

        assertThat(lagMeter.measureLag(4_000)).isNull();
    }

    @Test
    void reportsSlowLogWritesOnlyWhileTheyRecur() {
        assertThat(measureSync(2, 1_000)).isZero();
        assertThat(measureSync(5_000, 7_000)).isEqualTo(2);
        assertThat(measureSync(1_300, 9_000)).isEqualTo(1_300);
        assertThat(syncMeter.measureSyncMillis(10_000)).isEqualTo(1_300);
        assertThat(syncMeter.measureSyncMillis(70_000)).isZero();
        assertThat(measureSync(3, 71_000)).isEqualTo(3);
    }

    private int measureSync(int syncMillis, long nowMillis) {
        LogSyncMeter.registerTimer(registry).record(Duration.ofMillis(syncMillis));
        return syncMeter.measureSyncMillis(nowMillis);
    }

    private void recordDelays(Stage stage, int count, int millis) {
        for (int index = 0; index < count; index++) {
            stages.recordDelay(stage, millis * 1000L);
        }
    }
}
