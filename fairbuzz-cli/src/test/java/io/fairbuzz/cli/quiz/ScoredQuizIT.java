package io.fairbuzz.cli.quiz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.fasterxml.jackson.databind.JsonNode;
import io.fairbuzz.client.host.ShowClient;
import io.fairbuzz.protocol.host.AnswerKey;
import io.fairbuzz.protocol.host.FeedEvent;
import io.fairbuzz.protocol.host.Grading;
import io.fairbuzz.protocol.host.Judgement;
import io.fairbuzz.protocol.host.PlayerAnswer;
import io.fairbuzz.protocol.host.PlayerGrant;
import io.fairbuzz.protocol.host.Points;
import io.fairbuzz.protocol.host.QuestionBody;
import io.fairbuzz.protocol.host.RegradeRequest;
import io.fairbuzz.protocol.host.Ruling;
import io.fairbuzz.protocol.host.StandingsPage;
import io.fairbuzz.protocol.host.TokenRequest;
import io.fairbuzz.protocol.show.ShowRequest;
import io.fairbuzz.protocol.show.ShowRuling;
import io.fairbuzz.protocol.show.ShowVerifier;
import io.fairbuzz.protocol.signing.Certificate;
import java.net.http.HttpClient;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Grading, regrades and standings, as a host and players use them. */
@Tag("slow")
class ScoredQuizIT extends QuizFixture {
    static final QuestionBody SCORED = QUESTION.withPoints(new Points(100, 10, 0));

    @Test
    void roomIsRegradedInItsOutcomeCertificateFeedAndStandings() throws Exception {
        var ana = joinRoom("ana", 0);
        var formula = joinRoom("=1+1", 1);
        var projector = connectPlayer(createGrant("screen", 600, TokenRequest.SPECTATOR), 2, "session");
        projector.awaitFrame("welcome", 0);
        QuestionBody body = SCORED.withGrading(Grading.TEXT).withCorrectChoices(List.of("Rio"));
        host.openQuestion(roomId, 1, body).get();
        ana.sendAnswer(1, 1_000, "RIO ");
        formula.sendAnswer(1, 2_000, "são paulo");
        Ruling ruling = awaitRuling(1);
        assertThat(ruling.winner()).isEqualTo("ana");
        assertThat(ana.awaitFrame("standings", 1).get("you").toString()).isEqualTo("{\"rank\":1,\"points\":110}");
        String staleCursor = host.standings().getPage(roomId, null, 1).get().next();

        var request = RegradeRequest.of("wrong key", List.of("São Paulo"));
        Judgement judgement = host.regradeQuestion(roomId, 1, 1, request).get();

        assertThat(judgement)
                .extracting(Judgement::kind, Judgement::winner, Judgement::answerKey)
                .containsExactly(
                        "regrade", "=1+1", new AnswerKey(Grading.TEXT, List.of("São Paulo"), List.of(), List.of()));
        assertThat(host.regradeQuestion(roomId, 1, 1, request).get()).isEqualTo(judgement);
        assertProblem(host.regradeQuestion(roomId, 1, 1, request.withGrading(Grading.EXACT)), "regrade_conflict");
        assertThat(awaitRuling(1)).isEqualTo(ruling);
        assertThat(host.listAnswers(roomId, 1, null, 10).get().answers())
                .extracting(PlayerAnswer::correct)
                .containsExactly(false, true);
        Certificate certificate = host.getCertificate(roomId, 1)
                .get()
                .orElseThrow()
                .verify(host.getSigningKeys().get());
        assertThat(certificate)
                .extracting(Certificate::body, Certificate::judgements)
                .containsExactly(body, List.of(judgement));
        assertThat(host.readFeedEvents(getPartition(), null, 0, 1_000).get().events())
                .filteredOn(event -> judgement.equals(event.judgement()))
                .extracting(FeedEvent::previousWinner, FeedEvent::winner)
                .containsExactly(tuple("ana", "=1+1"));
        assertThat(ana.awaitFrame("outcome", 1).get("correct_players").toString())
                .isEqualTo("[\"=1+1\"]");
        JsonNode shown = projector.awaitFrames("standings", 1, 2).getLast();
        assertThat(shown.at("/top/0/player_id").asText()).isEqualTo("=1+1");
        assertThat(shown.has("you")).isFalse();

        assertProblem(host.standings().getPage(roomId, staleCursor, 1), "standings_changed");
        StandingsPage first = host.standings().getPage(roomId, null, 1).get();
        assertThat(host.standings().getPage(roomId, first.next(), 1).get())
                .isEqualTo(new StandingsPage(1, 1, 2, List.of(new StandingsPage.Entry(2, "ana", 0, 0, 0)), null))
                .isEqualTo(host.standings().getPlayer(roomId, "ana").get());
        for (int nodeIndex = 0; nodeIndex < 3; nodeIndex++) {
            byte[] csv = host.sendWithRetry(nodeIndex, "GET", "/v1/rooms/" + roomId + "/standings.csv", null)
                    .get()
                    .body();
            assertThat(new String(csv, UTF_8)).endsWith("\r\n\"'=1+1\",1,110,1,1\r\n\"ana\",2,0,0,0\r\n");
        }
    }

    @Test
    void hugeGameFindsTheNearestNumberOfAllPartitions() throws Exception {
        ShowClient shows = host.shows();
        String showId = shows.createShow(ShowRequest.ofExpectedPlayers(100_000)).get();
        HttpClient playerClient = HttpClient.newHttpClient();
        try {
            List<ScriptedConnection> players = new ArrayList<>();
            for (PlayerGrant grant : shows.createTokens(
                            showId,
                            IntStream.range(0, 12)
                                    .mapToObj(index -> "p" + index)
                                    .toList())
                    .get()) {
                players.add(ScriptedConnection.joinRoom(playerClient, grant, 0, "session"));
            }
            shows.openQuestion(showId, 1, SCORED.withGrading(Grading.NEAREST).withCorrectChoices(List.of("11,5")))
                    .get();
            for (int index = 0; index < players.size(); index++) {
                players.get(index).sendAnswer(1, 1_000 + index, Integer.toString(index));
            }
            ShowRuling ruling = shows.awaitWholeRuling(showId, 1).get();

            assertThat(ShowVerifier.findDefect(List.of(ruling))).isEmpty();
            assertThat(ruling)
                    .extracting(ShowRuling::winner, ShowRuling::correctCount)
                    .containsExactly("p11", 1);
            assertThat(shows.disqualifyPlayer(showId, 1, "p11", "test").get().winner())
                    .isEqualTo("p10");
            assertThat(shows.regradeQuestion(showId, 1, 1, RegradeRequest.of("wrong key", List.of("3.5")))
                            .get()
                            .winner())
                    .isEqualTo("p3");
            assertThat(shows.standings().getPage(showId, null, 3).get().standings())
                    .extracting(StandingsPage.Entry::playerId, StandingsPage.Entry::points)
                    .containsExactly(tuple("p3", 110L), tuple("p4", 10L), tuple("p0", 0L));

            shows.openQuestion(showId, 2, SCORED.withGrading(Grading.HOST)).get();
            players.get(4).sendAnswer(2, 1_000, "a poem");
            players.get(4).awaitFrame("receipt", 2);
            shows.closeQuestion(showId, 2).get();
            assertThat(players.get(4).awaitFrame("ruling", 2).toString())
                    .contains("\"awaits_grading\":true", "a poem")
                    .doesNotContain("\"correct");
            shows.closeShow(showId).get();
            JsonNode standings = players.get(4).awaitFrame("standings", 2);
            assertThat(standings.get("show_id").asText()).isEqualTo(showId);
            assertThat(standings.get("you").toString()).isEqualTo("{\"rank\":2,\"points\":10}");
        } finally {
            playerClient.shutdownNow();
        }
    }

    @Test
    void contradictoryGradingIsRefused() {
        Stream.of(
                        SCORED.withGrading(Grading.TEXT),
                        SCORED.withGrading(Grading.TEXT).withCorrectChoices(List.of(" ")),
                        SCORED.withGrading(Grading.NEAREST).withCorrectChoices(List.of("1", "2")),
                        SCORED.withGrading(Grading.NEAREST).withCorrectChoices(List.of("many")),
                        SCORED.withGrading(Grading.HOST).withCorrectChoices(List.of("a")),
                        SCORED.withGrading(Grading.HOST).withCloseAfter(1, 0),
                        SCORED.withPoints(new Points(-1, 0, 0)))
                .forEach(body -> assertProblem(host.openQuestion(roomId, 1, body), "invalid_field"));
        host.openQuestion(roomId, 1, SCORED).join();
        var request = RegradeRequest.of("reason", List.of("1"));
        Stream.of(
                        request.withGrading(Grading.HOST),
                        request.withPlayers(List.of("a"), List.of("a")),
                        request.withGrading(Grading.NEAREST).withPlayers(List.of("a"), List.of()))
                .forEach(invalid -> assertProblem(host.regradeQuestion(roomId, 1, 1, invalid), "invalid_field"));
        assertProblem(host.regradeQuestion(roomId, 1, 51, request), "invalid_field");
        assertProblem(host.standings().getPage(roomId, "1", 1), "invalid_field");
    }
}
