package io.fairbuzz.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BacklogTest {
    @ParameterizedTest
    @CsvSource({"200000, 1000, false", "250000, 50000, false", "500000, 100000, false", "500001, 100000, true"})
    void sliceGrowsWithTheAgeUntilTheQueueIsEmpty(long ageMicros, long expectedSliceMicros, boolean expectedOverload) {
        Backlog backlog = new Backlog();
        backlog.recordTurn(false, -9_000_000);
        backlog.recordTurn(true, 0);
        backlog.recordTurn(true, ageMicros);
        assertThat(backlog.getSliceMicros(ageMicros)).isEqualTo(expectedSliceMicros);
        assertThat(backlog.isOverloaded(ageMicros)).isEqualTo(expectedOverload);

        backlog.recordTurn(false, ageMicros);
        assertThat(backlog.getSliceMicros(ageMicros)).isEqualTo(1000);
        assertThat(backlog.isOverloaded(ageMicros)).isFalse();
    }
}
