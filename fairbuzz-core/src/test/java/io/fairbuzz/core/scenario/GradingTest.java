package io.fairbuzz.core.scenario;

import static io.fairbuzz.core.scenario.ShowFixture.createFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.archive.LateWinner;
import io.fairbuzz.core.archive.QuestionOutcome;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.model.AnswerKey;
import io.fairbuzz.core.model.CorrectPlayers;
import io.fairbuzz.core.model.Grading;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.RankingEntry;
import io.fairbuzz.core.model.Scoring;
import io.fairbuzz.core.scenario.QuizFixture.Kind;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class GradingTest {
    @ParameterizedTest
    @EnumSource
    void textAcceptsVariantsOfEveryChoice(Kind kind) {
        var quiz = new QuizFixture(kind, "ana", "ben", "cal");
        quiz.playQuestion(quiz.createSettings(Grading.TEXT, "São Paulo", "Sampa"), "Rio", "sao  PAULO ", "sampa");

        var ruling = quiz.players.get("ana").ruling;
        assertThat(ruling.summary().winner()).isEqualTo("ben");
        assertThat(ruling.top()).extracting(RankingEntry::correct).containsExactly(false, true, true);
    }

    @ParameterizedTest
    @EnumSource
    void fastestOfTheNearestWinsAndItsDisqualificationWidensTheDistance(Kind kind) {
        var quiz = new QuizFixture(kind, "ana", "ben", "cal", "dan", "eve");
        quiz.playQuestion(quiz.createSettings(Grading.NEAREST, "1969"), "1,966", "1971", "soon", "1967", "2000");

        assertThat(quiz.players.get("ana").ruling.top())
                .extracting(RankingEntry::correct)
                .containsExactly(false, true, false, true, false);
        assertThat(quiz.players.values())
                .extracting(player -> player.outcome.correct())
                .containsExactly(false, true, false, true, false);
        assertThat(quiz.getWinner(1)).isEqualTo("ben");
        quiz.shard.restartFromSnapshot();
        quiz.disqualifyPlayer(1, "ben");
        assertThat(quiz.getWinner(1)).isEqualTo("dan");
        quiz.disqualifyPlayer(1, "dan");
        assertThat(quiz.getWinner(1)).isEqualTo("ana");
        assertThat(quiz.listStandings()).startsWith("1 ana 159", "2 ben 0");
    }

    @Test
    void secondAnswerOfOnePlayerIsNotTheNearestOfAShow() {
        var quiz = new QuizFixture(Kind.SHOW, "ana", "ben");
        quiz.players.put("ana in the west", quiz.show.joinPlayer(ShowFixture.WEST, "ana"));
        quiz.playQuestion(quiz.createSettings(Grading.NEAREST, "10"), "1", "7", "10");

        assertThat(quiz.getWinner(1)).isEqualTo("ben");
        assertThat(quiz.listStandings()).containsExactly("1 ben 158", "2 ana 0");
    }

    @Test
    void regradeDoesNotListThePlayerOfAnAnswerThatDoesNotCount() {
        var quiz = new QuizFixture(Kind.SHOW, "ana", "ben");
        var slowerSeat = quiz.show.joinPlayer(ShowFixture.WEST, "ana");
        quiz.players.put("ana in the west", slowerSeat);
        quiz.playQuestion(quiz.createSettings(Grading.EXACT, "a"), "a", "b", "b");
        quiz.regradeQuestion(1, 1, new AnswerKey(Grading.EXACT, List.of("b")));

        assertThat(slowerSeat.notice.correctPlayers().listPlayers("ana")).containsExactly("ben");
    }

    @ParameterizedTest
    @EnumSource
    void hostGradesChoicesAndSinglePlayers(Kind kind) {
        var quiz = new QuizFixture(kind, "ana", "ben", "cal");
        quiz.playQuestion(quiz.createSettings(Grading.HOST), "Lima", "Limma", "LIMA");
        String digest = quiz.getQuestion(1).ruling().header().summary().digest();
        assertThat(quiz.getWinner(1)).isNull();

        quiz.regradeQuestion(1, 1, new AnswerKey(Grading.TEXT, List.of("lima"), List.of("ben"), List.of("ana")));

        assertThat(quiz.getWinner(1)).isEqualTo("ben");
        assertThat(quiz.getQuestion(1).ruling().header().summary().digest()).isEqualTo(digest);
        assertThat(quiz.players.get("ana").notice.correctPlayers().listPlayers("ana"))
                .containsExactly("ben", "cal");
        assertThat(quiz.listStandings()).containsExactly("1 ben 158", "2 cal 57", "3 ana 0");
    }

    @ParameterizedTest
    @EnumSource
    void lateRetryCannotUndoALaterRegrade(Kind kind) {
        var quiz = new QuizFixture(kind, "ana", "ben");
        var first = new AnswerKey(Grading.EXACT, List.of("b"));
        var second = new AnswerKey(Grading.EXACT, List.of());
        quiz.openQuestion(quiz.createSettings(Grading.EXACT, "a"), false, 0);
        assertThat(quiz.regradeQuestion(1, 1, first)).isEqualTo(createFailure(HostReply.Reason.QUESTION_OPEN));
        quiz.sendAnswers("a", "b");
        quiz.regradeQuestion(1, 1, first);
        quiz.regradeQuestion(1, 2, second);

        assertThat(((HostReply.Judged) quiz.regradeQuestion(1, 1, first)).retry())
                .isTrue();
        assertThat(quiz.regradeQuestion(1, 2, first)).isEqualTo(createFailure(HostReply.Reason.REGRADE_CONFLICT));
        assertThat(quiz.regradeQuestion(1, 4, first)).isEqualTo(createFailure(HostReply.Reason.REGRADE_CONFLICT));
        assertThat(quiz.getQuestion(1).ruling().judgements()).hasSize(2);
        assertThat(quiz.getQuestion(1).ruling().outcome()).isEqualTo(new QuestionOutcome(false, null, false));
    }

    @Test
    void playerOutsideTheTopLearnsOnlyOfTheirOwnAnswer() {
        var quiz = new QuizFixture(
                Kind.ROOM, IntStream.range(0, 13).mapToObj(index -> "p" + index).toArray(String[]::new));
        quiz.shard.stepPlayerCount = 4;
        quiz.openQuestion(quiz.createSettings(Grading.EXACT, "a"), false, 0);
        quiz.shard.advanceMillis(400);
        quiz.sendAnswers("a a a a a a a a a a b b b".split(" "));
        quiz.regradeQuestion(1, 1, new AnswerKey(Grading.EXACT, List.of("b")));

        assertThat(quiz.players.get("p0").notice.correctPlayers().listPlayers("p0"))
                .containsExactly("p10");
        assertThat(quiz.show.joinPlayer(quiz.id, "p12").notice.correctPlayers())
                .isEqualTo(new CorrectPlayers(List.of("p10"), List.of("p12"), null));
    }

    @Test
    void regradedWinnerPastTheCutoffKeepsItsAnswerAtAnErasure() {
        var quiz = new QuizFixture(Kind.ROOM, "ana", "ben", "cal");
        quiz.playQuestion(
                new QuestionSettings(
                                "1", 5_000_000, 0, List.of("a"), new QuestionSettings.CloseAfter(1, 0), List.of(), "00")
                        .withScoring(new Scoring(Grading.EXACT, QuizFixture.POINTS)),
                "a",
                "b",
                "b");
        quiz.regradeQuestion(1, 1, new AnswerKey(Grading.EXACT, List.of("b")));
        assertThat(quiz.listStandings()).containsExactly("1 ben 158", "2 ana 0");

        assertThat(quiz.show.submitRequest(new HostRequest.ErasePlayer(quiz.id, "cal")))
                .isEqualTo(new HostReply.Created(false));
        quiz.disqualifyPlayer(1, "ben");

        assertThat(quiz.listStandings()).containsExactly("1 cal 157", "2 ana 0");
    }

    @Test
    void regradeFlagsTheWinnerByItsNewMargin() {
        var quiz = new QuizFixture(Kind.ROOM, "ana", "ben");
        quiz.playQuestion(quiz.createSettings(Grading.EXACT, "a"), "a", "b");
        assertThat(quiz.getQuestion(1).ruling().outcome().winnerVerified()).isTrue();

        quiz.regradeQuestion(1, 1, new AnswerKey(Grading.EXACT, List.of("a", "b")));

        assertThat(quiz.getQuestion(1).ruling().outcome().winnerVerified()).isFalse();
        assertThat(quiz.getQuestion(1).ruling().outcome().getWinnerFlags()).containsExactly("unexplained_delay");
    }

    @ParameterizedTest
    @EnumSource
    void lateAnswerIsComparedUnderTheCurrentKey(Kind kind) {
        var quiz = new QuizFixture(kind, "ana", "late");
        quiz.players.get("late").answersControlPings = false;
        quiz.playQuestion(quiz.createSettings(Grading.NEAREST, "10"), "7");
        quiz.show.submitRequest(new HostRequest.CloseQuestion(quiz.id, 1));
        quiz.shard.advanceMillis(200);
        quiz.show.sendAnswer(quiz.players.get("late"), 900, "9");
        quiz.shard.advanceMillis(200);
        var read = new HostRequest.GetQuestion(quiz.show.roomIds.get(kind == Kind.ROOM ? 0 : 1), 1);
        Supplier<List<LateWinner>> listLateWinners = () -> ((HostReply.QuestionList) quiz.shard.runQuery(read))
                .questions()
                .getFirst()
                .ruling()
                .lateWinners();
        assertThat(listLateWinners.get()).as("slower, but nearer").containsExactly(new LateWinner("late", 900_000));

        quiz.regradeQuestion(1, 1, new AnswerKey(Grading.NEAREST, List.of("8")));

        assertThat(listLateWinners.get()).as("slower, and as near").isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "NEAREST, false, false true false",
        "NEAREST, true, false false true",
        "HOST, false, true true true",
        "HOST, true, false false true"
    })
    void eliminationUsesTheCurrentGrading(Grading grading, boolean regrades, String expectedEligible) {
        var quiz = new QuizFixture(Kind.SHOW, "ana", "ben", "cal");
        quiz.playQuestion(
                grading == Grading.HOST ? quiz.createSettings(grading) : quiz.createSettings(grading, "5"),
                "3",
                "4",
                "9");
        if (regrades) {
            quiz.regradeQuestion(1, 1, new AnswerKey(Grading.NEAREST, List.of("8")));
        }
        quiz.openQuestion(quiz.createSettings(Grading.EXACT, "a"), false, 1);

        assertThat(quiz.players.values())
                .extracting(player -> Boolean.toString(player.eligible))
                .containsExactly(expectedEligible.split(" "));
    }
}
