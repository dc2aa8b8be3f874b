package io.fairbuzz.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.timing.Timeouts;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class HandoverDelayTest {
    private static final long NO_QUESTION = Timeouts.NEVER;

    private final HandoverDelay delay = new HandoverDelay();
    private boolean leaving;

    @Test
    void optionalHandoverWaitsForTheQuestionsThatWereOpenWhenItBecameDue() {
        assertThat(checkHandover(0, 10)).isFalse();
        assertThat(checkHandover(0, 26)).isFalse();
        assertThat(checkHandover(10, 70)).isFalse();

        assertThat(checkHandover(11, 72)).isTrue();
    }

    @Test
    void shardWithShortQuestionsMovesWhenIdleOrAfter15Seconds() {
        assertThat(checkHandover(0, 0)).isFalse();
        assertThat(checkHandover(14, 15)).isFalse();
        assertThat(checkHandover(15, 16)).isTrue();

        assertThat(new HandoverDelay().checkHandover(NO_QUESTION, false, 0)).isTrue();
    }

    @Test
    void longQuestionPostponesAHandoverForAtMostTwoMinutes() {
        assertThat(checkHandover(0, 10)).isFalse();
        assertThat(checkHandover(0, 130)).isFalse();

        assertThat(checkHandover(0, 131)).isTrue();
    }

    @Test
    void timeWithoutAReadySuccessorDoesNotUseUpTheDelayOfALaterQuestion() {
        assertThat(checkHandover(0, 0)).isFalse();
        assertThat(checkHandover(NO_QUESTION, 2)).isTrue();

        assertThat(checkHandover(200, 201)).isFalse();
        assertThat(checkHandover(200, 230)).isFalse();
    }

    @Test
    void leavingNodeWaitsAtMost15Seconds() {
        leaving = true;
        assertThat(checkHandover(NO_QUESTION, 0)).isTrue();
        assertThat(checkHandover(1, 15)).isFalse();

        assertThat(checkHandover(1, 16)).isTrue();
    }

    @Test
    void shutdownEndsTheDelayOfAnOptionalHandover() {
        assertThat(checkHandover(0, 0)).isFalse();
        assertThat(checkHandover(0, 20)).isFalse();

        leaving = true;

        assertThat(checkHandover(0, 20)).isTrue();
    }

    /** {@code toMicros} saturates, which preserves {@link #NO_QUESTION}. */
    private boolean checkHandover(long oldestRoundStartSeconds, long nowSeconds) {
        return delay.checkHandover(
                TimeUnit.SECONDS.toMicros(oldestRoundStartSeconds), leaving, TimeUnit.SECONDS.toMicros(nowSeconds));
    }
}
