package io.fairbuzz.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.model.AnswerKey;
import io.fairbuzz.core.model.ChoiceCount;
import io.fairbuzz.core.model.Grading;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.Reveal;
import io.fairbuzz.core.model.Scoring;
import io.fairbuzz.core.scenario.QuizFixture.Kind;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RevealTest {
    @ParameterizedTest
    @EnumSource
    void revealFollowsTheReleaseAndReachesARejoinAfterARestart(Kind kind) {
        var quiz = new QuizFixture(kind, "ana", "ben", "cal");
        quiz.openQuestion(createSettings(quiz), true, 0);
        quiz.sendAnswers("a", "c", "c");
        assertThat(quiz.players.get("ana").ruling).isNull();

        quiz.show.submitRequest(new HostRequest.ReleaseRuling(quiz.id, 1));
        quiz.shard.advanceMillis(200);
        var expected = new Reveal(List.of("b"), List.of(new ChoiceCount("c", 2), new ChoiceCount("a", 1)), 0);
        assertThat(quiz.players.values())
                .allSatisfy(player -> assertThat(player.ruling.reveal()).isEqualTo(expected));

        quiz.shard.restartFromSnapshot();
        quiz.shard.advanceMillis(3000);
        var rejoined = quiz.show.joinPlayer(quiz.show.roomIds.getFirst(), "ana");
        quiz.shard.advanceMillis(200);
        assertThat(rejoined.ruling.reveal()).isEqualTo(expected);
    }

    @ParameterizedTest
    @EnumSource
    void nothingIsRevealedByDefaultOrWithoutARanking(Kind kind) {
        var quiz = new QuizFixture(kind, "ana");
        quiz.playQuestion(quiz.createSettings(Grading.EXACT, "b"), "a");
        assertThat(quiz.players.get("ana").ruling.reveal()).isNull();

        quiz.openQuestion(createSettings(quiz), false, 0);
        quiz.disqualifyPlayer(2, null);
        assertThat(quiz.players.get("ana").ruling.summary().question()).isEqualTo(2);
        assertThat(quiz.players.get("ana").ruling.reveal()).isNull();
    }

    @ParameterizedTest
    @EnumSource
    void countsOfFreeTextAreBounded(Kind kind) {
        String[] names = IntStream.range(10, 19).mapToObj(index -> "p" + index).toArray(String[]::new);
        String[] allNames = Stream.concat(Stream.of(names), Stream.of(names).map(name -> name + "x"))
                .toArray(String[]::new);
        var quiz = new QuizFixture(kind, allNames);
        quiz.openQuestion(createSettings(quiz), false, 0);
        quiz.players.forEach((name, player) -> quiz.show.sendAnswer(player, 500, name));
        quiz.shard.advanceMillis(200);

        Reveal reveal = quiz.players.get("p10").ruling.reveal();
        assertThat(reveal.choiceCounts()).hasSize(16);
        assertThat(reveal.otherCount()).isEqualTo(2);
    }

    @ParameterizedTest
    @EnumSource
    void regradeRevealsItsChoicesOnlyIfTheQuestionDoes(Kind kind) {
        var quiz = new QuizFixture(kind, "ana");
        var key = new AnswerKey(Grading.EXACT, List.of("a"));
        quiz.playQuestion(createSettings(quiz), "a");
        quiz.regradeQuestion(1, 1, key);
        assertThat(quiz.players.get("ana").notice.correctPlayers().revealedChoices())
                .containsExactly("a");

        quiz.playQuestion(quiz.createSettings(Grading.EXACT, "b"), "a");
        quiz.regradeQuestion(2, 1, key);
        assertThat(quiz.players.get("ana").notice.correctPlayers().revealedChoices())
                .isNull();
    }

    private static QuestionSettings createSettings(QuizFixture quiz) {
        return quiz.createSettings(Grading.EXACT, "b").withScoring(new Scoring(Grading.EXACT, null, true));
    }
}
