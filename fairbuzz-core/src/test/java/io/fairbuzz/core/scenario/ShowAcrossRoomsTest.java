package io.fairbuzz.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.archive.MemoryStore;
import io.fairbuzz.core.archive.RestorePage;
import io.fairbuzz.core.archive.StoredJudgement;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.log.LogRecord;
import io.fairbuzz.core.log.ShardState;
import io.fairbuzz.core.model.AnswerKey;
import io.fairbuzz.core.model.Grading;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a show must decide alike for all of its rooms. ana and cal are in the room of {@link ShardFixture}, and ben and dan in another. */
class ShowAcrossRoomsTest {
    private final QuizFixture quiz = new QuizFixture(QuizFixture.Kind.SHOW, "ana", "ben", "cal", "dan");
    private final ShardFixture shard = quiz.shard;

    @ParameterizedTest
    @ValueSource(strings = {"regrade", "disqualification", "void", "void and failover"})
    void busyRoomAdmitsTheSurvivorsAsOfTheShowsOpening(String judgement) {
        quiz.playQuestion(quiz.createSettings(Grading.EXACT, "a"), "a", "a", "b", "b");
        shard.openQuestion(2, 5000);
        quiz.openQuestion(quiz.createSettings(Grading.EXACT, "a"), false, 1);

        switch (judgement) {
            case "regrade" -> quiz.regradeQuestion(1, 1, new AnswerKey(Grading.EXACT, List.of("b")));
            case "disqualification" -> quiz.disqualifyPlayer(1, "ana");
            default -> quiz.disqualifyPlayer(1, null);
        }
        if (judgement.contains("failover")) {
            shard.restartFromSnapshot();
            shard.advanceMillis(1000);
        }
        answerOwnQuestion();
        shard.advanceMillis(1500);

        assertThat(quiz.players.get("ana").prompt.question()).isEqualTo(3);
        assertThat(quiz.players.values().stream().map(connection -> connection.eligible))
                .containsExactly(true, true, false, false);
        quiz.sendAnswers("a", "a");
        assertThat(quiz.players.get("dan").frames).contains("outcome 1 count=1");
    }

    @Test
    void restoredRootDeliversAJudgementThatWasDeferred() {
        quiz.playQuestion(quiz.createSettings(Grading.EXACT, "a"), "a", "a", "b", "b");
        quiz.openQuestion(quiz.createSettings(Grading.EXACT, "a"), false, 1);
        quiz.disqualifyPlayer(1, "ana");
        var values = new Archive(shard.copySnapshot()).exportValues(new byte[0]);
        var restored = new ShardState(new Archive(new MemoryStore()));

        restored.applyRecord(new LogRecord.ImportPage(new RestorePage("backup", 0, true, 0, values)));

        assertThat(restored.getShowRoots().getPendingQuestions(quiz.id)).containsOnlyKeys(1);
    }

    @Test
    void busyRoomsNextQuestionDoesNotOvertakeTheShow() {
        shard.openQuestion(1, 5000);
        quiz.openQuestion(quiz.createSettings(Grading.EXACT, "a"), false, 0);

        answerOwnQuestion();
        while (quiz.players.get("ana").ruling == null) {
            shard.advanceMillis(1);
        }
        var ownOpening = shard.openQuestion(2, 5000);
        shard.advanceMillis(1000);
        quiz.sendAnswers("a", "a", "a", "a");

        assertThat(ownOpening.getNow(null)).isInstanceOf(HostReply.Failure.class);
        assertThat(quiz.getWinner(1)).isEqualTo("ana");
    }

    /** ana's round trip exceeds her reaction by 900 ms. ben is 100 ms slower, and the nearest of his room. */
    @ParameterizedTest
    @ValueSource(strings = {"1500", "1969"})
    void flagRestsOnTheMarginToTheShowsNextNearestAnswer(String choiceOfBen) {
        quiz.playQuestion(quiz.createSettings(Grading.NEAREST, "1969"), "1969", choiceOfBen, "1", "2");

        assertThat(quiz.players.get("ana").ruling.winner().flags().isEmpty()).isEqualTo(choiceOfBen.equals("1500"));
    }

    @Test
    void joiningPlayerGetsTheStandingsOfTheRoomAndOfItsShow() {
        quiz.playQuestion(quiz.createSettings(Grading.EXACT, "a"), "a", "a", "b", "b");
        shard.openQuestion(2, quiz.createSettings(Grading.EXACT, "a"));
        shard.advanceMillis(1000);
        answerOwnQuestion();
        shard.advanceMillis(200);

        TestConnection joined = quiz.show.joinPlayer(ShowFixture.EAST, "eve");
        shard.advanceMillis(200);

        assertThat(joined.frames)
                .filteredOn(frame -> frame.startsWith("standings"))
                .hasSize(2);
    }

    @Test
    void erasedWinnerKeepsTheShowsFlagAfterARegrade() {
        quiz.playQuestion(quiz.createSettings(Grading.EXACT, "a"), "a", "a", "b", "b");
        assertThat(quiz.players.get("ben").ruling.winner().flags()).isNotEmpty();

        quiz.show.submitRequest(new HostRequest.ErasePlayer(ShowFixture.EAST, "ana"));
        shard.advanceMillis(1000);
        quiz.regradeQuestion(1, 1, new AnswerKey(Grading.EXACT, List.of("a", "c")));

        assertThat(quiz.getQuestion(1).ruling().outcome().winner().flags()).isNotEmpty();
    }

    @Test
    void refusedJudgementStaysRefusedWithAnotherSequenceNumber() {
        quiz.openQuestion(quiz.createSettings(Grading.EXACT, "a"), false, 0);
        var refusal = new HostReply.Failure(HostReply.Reason.QUESTION_OPEN);
        assertThat(submitDisqualification(0, "first")).isEqualTo(refusal);
        quiz.sendAnswers("a", "a", "a", "a");

        assertThat(submitDisqualification(1, "first")).isEqualTo(refusal);
        assertThat(submitDisqualification(0, "second")).isInstanceOf(HostReply.FencingTokenStale.class);
        assertThat(submitDisqualification(1, "second")).isInstanceOf(HostReply.Judged.class);
        assertThat(((HostReply.Judged) submitDisqualification(0, "second")).retry())
                .isTrue();
    }

    private HostReply submitDisqualification(int sequence, String idempotencyKey) {
        var token = ((HostReply.FencingTokenIssued) quiz.show.submitRequest(new HostRequest.GetFencingToken())).token();
        var outcome = sequence == 0 ? null : quiz.getQuestion(1).ruling().outcome();
        var command = new HostRequest.DisqualifyInShow(
                ShowFixture.SHOW, 1, new StoredJudgement(sequence, "dan", "reason", outcome));
        var reply = shard.submitRequest(new HostRequest.Fenced(token, command, idempotencyKey));
        shard.advanceMillis(200);
        return reply.getNow(null);
    }

    private void answerOwnQuestion() {
        quiz.show.sendAnswer(quiz.players.get("ana"), 500, null);
        quiz.show.sendAnswer(quiz.players.get("cal"), 600, null);
    }
}
