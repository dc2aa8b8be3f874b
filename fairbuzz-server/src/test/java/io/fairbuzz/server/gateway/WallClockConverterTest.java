package io.fairbuzz.server.gateway;

import static io.fairbuzz.server.gateway.WallClockConverter.MARGIN_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WallClockConverterTest {
    private long nowMicros = 5_000_000;
    private long offsetMicros = 1_800_000_000_000_123L;

    /** A pause that precedes the next reading of the monotonic clock. */
    private long pauseMicros;

    private final WallClockConverter converter = new WallClockConverter(
            () -> Instant.EPOCH.plus(nowMicros + offsetMicros, ChronoUnit.MICROS), this::readMonotonicClock);

    @Test
    void excludesTheDelayOfTheRead() {
        assertThat(measureError(0, 0, 400_000)).isEqualTo(MARGIN_MICROS);
        assertThat(measureError(0, 0, 30)).isEqualTo(30);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, -20_000, 20_000})
    void lowerBoundUsesTheTimestampUnlessTheClockHasStepped(long stepMicros) {
        long earliestMicros = ++nowMicros;
        long timestampMicros = earliestMicros + 50_000 + offsetMicros;
        nowMicros += 200_000;
        offsetMicros += stepMicros;
        long latestMicros = converter.computeLatestArrival(timestampMicros, earliestMicros);

        assertThat(converter.computeEarliestArrival(timestampMicros, earliestMicros, latestMicros) - earliestMicros)
                .isEqualTo(stepMicros == 0 ? 50_000 - MARGIN_MICROS : 0);
    }

    @Test
    void pauseBetweenClockReadingsIsNoStep() {
        pauseMicros = 300_000;
        assertThat(measureError(0, 0, 100_000)).isEqualTo(MARGIN_MICROS);
    }

    @ParameterizedTest
    @ValueSource(longs = {-3_600_000_000L, -2_000, 2_000, 3_600_000_000L})
    void assumesTheLaterArrivalAroundAStepAndThenRecovers(long stepMicros) {
        long maxErrorMicros = Math.min(100_000, MARGIN_MICROS + Math.abs(stepMicros));
        assertThat(measureError(stepMicros, 0, 100_000)).isEqualTo(stepMicros > 0 ? maxErrorMicros : MARGIN_MICROS);
        assertThat(measureError(0, stepMicros, 100_000)).isEqualTo(stepMicros < 0 ? maxErrorMicros : MARGIN_MICROS);
        assertThat(measureError(0, 0, 100_000)).isEqualTo(MARGIN_MICROS);
    }

    @Test
    void keepsTheLowestOffsetForEveryReadOfAnArrivalInterval() {
        long earliestMicros = ++nowMicros;
        long arrivalMicros = earliestMicros + 50_000;
        long timestampMicros = arrivalMicros + offsetMicros;
        for (int count = 0; count < 20; count++) {
            nowMicros += 100_000;
            offsetMicros += 500;
            assertThat(converter.computeLatestArrival(timestampMicros, earliestMicros))
                    .isEqualTo(arrivalMicros + MARGIN_MICROS);
        }
    }

    @Test
    void discardsATimestampOutsideTheArrivalInterval() {
        long earliestMicros = nowMicros + 50_000;
        nowMicros += 100_000;
        assertThat(converter.computeLatestArrival(earliestMicros - 5_000 + offsetMicros, earliestMicros))
                .isEqualTo(nowMicros);
        assertThat(converter.computeLatestArrival(nowMicros + 5_000 + offsetMicros, earliestMicros))
                .isEqualTo(nowMicros);
    }

    @Test
    void resultLiesBetweenArrivalAndReadUnderRandomSteps() {
        Random random = new Random(1);
        for (int count = 0; count < 100_000; count++) {
            long stepMicros = random.nextInt(-3_000, 3_000);
            long delayMicros = random.nextInt(20_000);
            assertThat(
                            random.nextBoolean()
                                    ? measureError(stepMicros, 0, delayMicros)
                                    : measureError(0, stepMicros, delayMicros))
                    .isBetween(0L, delayMicros);
        }
    }

    /** Returns the converter's result less the true arrival time. */
    private long measureError(long stepBeforeArrivalMicros, long stepAfterArrivalMicros, long readDelayMicros) {
        long earliestMicros = ++nowMicros;
        nowMicros += 10_000;
        offsetMicros += stepBeforeArrivalMicros;
        long arrivalMicros = nowMicros;
        long timestampMicros = nowMicros + offsetMicros;
        offsetMicros += stepAfterArrivalMicros;
        nowMicros += readDelayMicros;
        return converter.computeLatestArrival(timestampMicros, earliestMicros) - arrivalMicros;
    }

    private long readMonotonicClock() {
        nowMicros += pauseMicros;
        pauseMicros = 0;
        return nowMicros;
    }
}
