package io.fairbuzz.loadtest.workload;

import static io.fairbuzz.loadtest.workload.Workloads.createWorkload;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DrawsTest {
    private final Draws draws = new Draws(createWorkload("'rounds': 2, 'departures': {'reload': 0.1, 'lock': 0.3}"));

    @Test
    void departuresFollowTheirSharesAndSurroundRoundOne() {
        List<Departure> departures = LongStream.range(0, 10_000)
                .boxed()
                .flatMap(key -> draws.drawDepartures(key).stream())
                .filter(departure -> departure.startMicros() < 2_500_000)
                .toList();
        assertThat(departures)
                .filteredOn(departure -> departure.kind() == Departure.Kind.RELOAD)
                .hasSizeBetween(900, 1100);
        assertThat(departures)
                .filteredOn(departure -> departure.kind() == Departure.Kind.LOCK)
                .hasSizeBetween(2850, 3150)
                .allMatch(lock -> lock.durationMicros() >= 5_000_000 && lock.durationMicros() <= 60_000_000);
        assertThat(departures)
                .filteredOn(departure -> departure.startMicros() < 0)
                .hasSizeBetween(1850, 2150);
    }

    @Test
    void departuresChangeNoOtherDraw() {
        Draws plainDraws = new Draws(createWorkload("'rounds': 2"));
        for (long key = 0; key < 100; key++) {
            assertThat(plainDraws.drawDepartures(key)).isEmpty();
            assertThat(draws.drawTraits(key)).isEqualTo(plainDraws.drawTraits(key));
            assertThat(draws.drawRound(key, 2)).isEqualTo(plainDraws.drawRound(key, 2));
        }
    }
}
