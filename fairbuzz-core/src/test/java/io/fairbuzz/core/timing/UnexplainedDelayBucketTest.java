package io.fairbuzz.core.timing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class UnexplainedDelayBucketTest {
    @Test
    void flagsSteadyUnderReportingFromTheThirdAnswer() {
        assertThat(chargeAnswers(80, 80, 80, 80)).containsExactly(false, false, true, true);
    }

    @Test
    void passesRareSpikesOfAnySize() {
        assertThat(chargeAnswers(2900, 2900, 0, 0, 0, 2900)).containsOnly(false);
    }

    @Test
    void neverFlagsAnExplainedAnswer() {
        assertThat(chargeAnswers(900, 900, 900, 25)).containsExactly(false, false, true, false);
    }

    private static List<Boolean> chargeAnswers(long... unexplainedMillis) {
        UnexplainedDelayBucket bucket = new UnexplainedDelayBucket();
        return LongStream.of(unexplainedMillis)
                .mapToObj(millis -> bucket.chargeAnswer(millis * 1000))
                .toList();
    }
}
