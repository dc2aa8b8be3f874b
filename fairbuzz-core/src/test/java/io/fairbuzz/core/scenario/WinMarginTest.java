package io.fairbuzz.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.archive.QuestionOutcome;
import io.fairbuzz.core.model.Grading;
import io.fairbuzz.core.scenario.QuizFixture.Kind;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class WinMarginTest {
    /** The answers claim 100 to 400 ms, and arrive about 1 s after the prompt. */
    @ParameterizedTest
    @EnumSource
    void marginSkipsWrongAnswersAndFollowsTheWinner(Kind kind) {
        var quiz = new QuizFixture(kind, "ana", "ben", "cal", "dan");
        quiz.playQuestion(quiz.createSettings(Grading.EXACT, "b"), "b", "a", "b", "b");
        QuestionOutcome ruled = quiz.getQuestion(1).ruling().outcome();
        assertThat(ruled.margin().marginMicros()).isEqualTo(200_000);
        assertThat(ruled.margin().maxGainMicros()).isBetween(900_000L, 1_200_000L);
        assertThat(ruled.winnerVerified()).isFalse();

        quiz.disqualifyPlayer(1, "ana");
        assertThat(quiz.getQuestion(1).ruling().outcome().margin().marginMicros())
                .isEqualTo(100_000);
        quiz.disqualifyPlayer(1, "cal");
        QuestionOutcome last = quiz.getQuestion(1).ruling().outcome();
        assertThat(last.margin().marginMicros()).isEqualTo(4_600_000);
        assertThat(last.winnerVerified()).isTrue();

        quiz.disqualifyPlayer(1, null);
        assertThat(quiz.getQuestion(1).ruling().outcome().margin()).isNull();
    }
}
