package io.fairbuzz.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.archive.QuestionOutcome;
import io.fairbuzz.core.archive.StoredJudgement;
import io.fairbuzz.core.grading.Grader;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.host.ListedQuestion;
import io.fairbuzz.core.model.AnswerKey;
import io.fairbuzz.core.model.Attribution;
import io.fairbuzz.core.model.CloseEvidence;
import io.fairbuzz.core.model.Grading;
import io.fairbuzz.core.model.Points;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.Regrade;
import io.fairbuzz.core.model.Scoring;
import io.fairbuzz.core.model.ShowLink;
import io.fairbuzz.core.model.Withholding;
import io.fairbuzz.core.show.ShowRulings;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Plays questions with points in one room, or in a show of two rooms or partitions. The window is 5 s. */
final class QuizFixture {
    enum Kind {
        ROOM,
        SHOW,
        HUGE_GAME
    }

    static final Points POINTS = new Points(100, 10, 50);

    final ShowFixture show;
    final ShardFixture shard;
    final String id;
    final Map<String, TestConnection> players = new LinkedHashMap<>();

    private final Kind kind;
    private int lastQuestion;

    QuizFixture(Kind kind, String... playerIds) {
        this.kind = kind;
        this.show = kind == Kind.HUGE_GAME
                ? new ShowFixture("p0-1111111111111111", "p0-2222222222222222")
                : new ShowFixture(ShowFixture.EAST, ShowFixture.WEST);
        this.shard = show.shard;
        this.id = kind == Kind.ROOM ? ShowFixture.EAST : ShowFixture.SHOW;
        for (String playerId : playerIds) {
            players.put(
                    playerId, show.joinPlayer(show.roomIds.get(kind == Kind.ROOM ? 0 : players.size() % 2), playerId));
        }
    }

    QuestionSettings createSettings(Grading grading, String... correctChoices) {
        return new QuestionSettings(
                        "1", ShowFixture.WINDOW_MILLIS * 1000, 100_000, List.of(correctChoices), null, List.of(), "00")
                .withScoring(new Scoring(grading, POINTS));
    }

    void openQuestion(QuestionSettings settings, boolean onRelease, int qualifyingQuestion) {
        lastQuestion++;
        HostReply reply = kind == Kind.ROOM
                ? show.submitRequest(new HostRequest.OpenQuestion(
                        id, lastQuestion, onRelease ? settings.withWithholding(Withholding.UNTIL_RELEASE) : settings))
                : show.scheduleQuestion(settings.withWithholding(
                        Withholding.createForShow(new ShowLink(id, lastQuestion, onRelease, 0, qualifyingQuestion))));
        assertThat(reply).isEqualTo(new HostReply.Created(false));
        shard.advanceMillis(1000);
    }

    /** The players answer in their order, after 100, 200, 300 ms and so on. The share of the speed is then 49, 48, 47 points. */
    void sendAnswers(String... choices) {
        List<TestConnection> connections = List.copyOf(players.values());
        for (int index = 0; index < choices.length; index++) {
            show.sendAnswer(connections.get(index), 100L * (index + 1), choices[index]);
        }
        shard.advanceMillis(200);
    }

    void playQuestion(QuestionSettings settings, String... choices) {
        openQuestion(settings, false, 0);
        sendAnswers(choices);
    }

    HostReply regradeQuestion(int question, int number, AnswerKey key) {
        return addJudgement(new HostRequest.Judge(id, question, null, "reason").withRegrade(new Regrade(number, key)));
    }

    /** A null {@code playerId} voids the question. */
    HostReply disqualifyPlayer(int question, String playerId) {
        return addJudgement(new HostRequest.Judge(id, question, playerId, "reason"));
    }

    ListedQuestion getQuestion(int question) {
        return ((HostReply.QuestionList) shard.runQuery(new HostRequest.GetQuestion(id, question)))
                .questions()
                .getFirst();
    }

    String getWinner(int question) {
        return getQuestion(question).ruling().outcome().getWinnerId();
    }

    HostReply readStandings() {
        return show.submitRequest(new HostRequest.GetStandings(id, 0, 100, List.of()));
    }

    /** Returns entries such as "1 ana 159". */
    List<String> listStandings() {
        return ((HostReply.StandingList) readStandings())
                .page().stream()
                        .map(entry -> entry.rank() + " " + entry.playerId() + " " + entry.points())
                        .toList();
    }

    /** In a show, the host API derives the outcome. */
    private HostReply addJudgement(HostRequest.Judge judge) {
        var listed = getQuestion(judge.question());
        var judgements = new ArrayList<>(
                listed.ruling() == null ? List.of() : listed.ruling().judgements());
        var judgement = new StoredJudgement(
                judgements.size() + 1, judge.playerId(), "reason", null, Attribution.NONE, judge.regrade());
        HostRequest request = judge;
        if (kind != Kind.ROOM && !judgement.isVoid()) {
            judgements.add(judgement);
            AnswerKey key = Grader.findOverridingKey(listed.body(), StoredJudgement.findRegradedKey(judgements));
            var outcome = listed.ruling() == null
                    ? QuestionOutcome.VOID
                    : listed.ruling().outcome();
            if (!outcome.voided()) {
                var leaders = (HostReply.ShowLeaders) shard.runQuery(new HostRequest.ListShowLeaders(
                        show.getPart(judge.question()),
                        List.copyOf(StoredJudgement.collectDisqualified(judgements)),
                        key));
                outcome = ShowRulings.selectWinner(
                        leaders.leaders(), key, ShowFixture.WINDOW_MILLIS * 1000, CloseEvidence.Reason.ALL_RESPONDED);
            }
            request = new HostRequest.DisqualifyInShow(id, judge.question(), judgement.withOutcome(outcome));
        }
        var reply = shard.submitRequest(request);
        shard.advanceMillis(200);
        return reply.getNow(null);
    }
}
