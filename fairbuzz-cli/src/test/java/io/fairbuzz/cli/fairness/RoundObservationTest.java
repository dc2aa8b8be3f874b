package io.fairbuzz.cli.fairness;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.cli.fairness.RoundObservation.Result;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RoundObservationTest {
    private static final RoundObservation CONTROL = new RoundObservation(
            Map.of("a", new Result(1, 200), "b", new Result(2, 300)), Map.of("a", 70L, "b", 170L), 0);
    private static final RoundObservation WITHOUT_WINNER =
            new RoundObservation(Map.of("b", new Result(1, 300)), Map.of("b", 470L), 1);

    @Test
    void countsMissingAnswersAndChangedRanks() {
        assertThat(CONTROL.countChangedResults(CONTROL)).isZero();
        assertThat(WITHOUT_WINNER.countChangedResults(CONTROL)).isEqualTo(2);
    }

    @Test
    void measuresShiftsInBothDirections() {
        assertThat(WITHOUT_WINNER.computeShiftMillis(CONTROL)).isEqualTo(300);
        assertThat(CONTROL.computeShiftMillis(WITHOUT_WINNER)).isEqualTo(300);
    }
}
