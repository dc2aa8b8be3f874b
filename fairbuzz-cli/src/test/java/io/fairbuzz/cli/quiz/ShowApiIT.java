package io.fairbuzz.cli.quiz;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.fasterxml.jackson.databind.JsonNode;
import io.fairbuzz.client.host.HostClient;
import io.fairbuzz.client.host.ShowClient;
import io.fairbuzz.core.model.RoomIds;
import io.fairbuzz.protocol.cluster.BackupCheckpoint;
import io.fairbuzz.protocol.host.FeedEntry;
import io.fairbuzz.protocol.host.FeedEvent;
import io.fairbuzz.protocol.host.OpenedQuestion;
import io.fairbuzz.protocol.host.PlayerGrant;
import io.fairbuzz.protocol.host.Publication;
import io.fairbuzz.protocol.host.QuestionBody;
import io.fairbuzz.protocol.host.RulingVerifier;
import io.fairbuzz.protocol.show.Show;
import io.fairbuzz.protocol.show.ShowAnswerReport;
import io.fairbuzz.protocol.show.ShowCertificate;
import io.fairbuzz.protocol.show.ShowOutcome;
import io.fairbuzz.protocol.show.ShowQuestionOptions;
import io.fairbuzz.protocol.show.ShowRequest;
import io.fairbuzz.protocol.show.ShowRuling;
import io.fairbuzz.protocol.show.ShowVerifier;
import java.net.http.HttpClient;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Shows and releases, as a host and a read-only key use them through the Java client. */
@Tag("slow")
class ShowApiIT extends QuizFixture {
    static final ShowQuestionOptions ON_RELEASE = ShowQuestionOptions.DEFAULT.withPublication(Publication.ON_RELEASE);

    final HttpClient playerClient = HttpClient.newHttpClient();
    HostClient reader;
    ShowClient shows;

    @BeforeAll
    void createReader() throws Exception {
        reader = createReadOnlyClient();
        shows = host.shows();
    }

    @AfterAll
    void closeClients() {
        playerClient.shutdownNow();
        reader.close();
    }

    @Test
    void nothingLeaksBeforeTheReleaseAndEveryDocumentVerifiesAfterIt() throws Exception {
        String secret = UUID.randomUUID().toString();
        String firstRoomId = roomId;
        List<ScriptedConnection> tied = new ArrayList<>();
        for (int index = 0; index < 6; index++) {
            tied.add(joinRoom("tied-" + index, 0));
        }
        createRoom();
        var winner = joinRoom("winner", 0);
        String showId = shows.createShow(ShowRequest.ofRooms(List.of(firstRoomId, roomId)))
                .get();
        shows.openQuestion(showId, 1, QUESTION.withCorrectChoices(List.of(secret)), ON_RELEASE)
                .get();
        shows.openQuestion(
                        showId,
                        2,
                        QuestionBody.of("scheduled " + secret),
                        ShowQuestionOptions.DEFAULT.withOpenAt(Instant.now().plusSeconds(3_600)))
                .get();
        assertProblem(shows.releaseRuling(showId, 1), "question_open");
        winner.sendAnswer(1, 1_000, secret);
        for (ScriptedConnection player : tied) {
            player.sendAnswer(1, 2_000, secret);
        }
        ShowRuling ruling = shows.awaitWholeRuling(showId, 1).get();

        assertThat(shows.getQuestion(showId, 1).get().state()).isEqualTo("withheld");
        assertHiddenFromReader(secret, "/v1/shows/" + showId, "/v1/rooms/" + roomId);
        assertThat(winner.frames).noneMatch(frame -> frame.has("digest"));
        assertProblem(host.releaseRuling(roomId, 1), "show_question");
        var readerRuling = reader.shows().awaitRuling(showId, 1);
        assertThat(shows.releaseRuling(showId, 1).get().winner()).isEqualTo("winner");

        assertThat(readerRuling.get()).isEqualTo(ruling);
        assertThat(ShowVerifier.findDefect(List.of(ruling))).isEmpty();
        assertThat(RulingVerifier.findDefect(
                        List.of(host.awaitRuling(firstRoomId, 1).get())))
                .isEmpty();
        ShowAnswerReport report = reader.shows().getAnswer(showId, 1, "tied-0").get();
        JsonNode frame = tied.getFirst().awaitFrame("ruling", 1);
        assertThat(frame.get("digest").asText()).isEqualTo(ruling.digest());
        assertThat(frame.at("/you/rank").asInt()).isEqualTo(report.rank()).isEqualTo(report.roomRank() + 1);
        assertThat(frame.at("/you/room_rank").asInt()).isEqualTo(report.roomRank());
        assertThat(ruling.ranking().get(report.rank() - 1).playerId()).isEqualTo("tied-0");

        String successor =
                shows.disqualifyPlayer(showId, 1, "winner", "test").get().winner();
        assertThat(successor).isEqualTo(ruling.ranking().get(1).playerId());
        assertThat(winner.awaitFrame("outcome", 1).get("winner").asText()).isEqualTo(successor);
        shows.cancelQuestion(showId, 2).get();
        shows.closeShow(showId).get();
        ShowCertificate certificate = shows.getCertificate(showId, 1)
                .get()
                .orElseThrow()
                .verifyShow(host.getSigningKeys().get());
        assertThat(certificate)
                .extracting(ShowCertificate::digest, ShowCertificate::winner, ShowCertificate::showClosed)
                .containsExactly(ruling.digest(), successor, true);
        assertThat(reader.readFeedEvents(Integer.toString(RoomIds.parseShard(showId)), null, 0, 10_000)
                        .get()
                        .events())
                .filteredOn(event -> event.roomId().equals(showId))
                .extracting(FeedEvent::type, FeedEvent::winner)
                .containsExactly(
                        tuple("show_ruling", "winner"), tuple("show_judgement", successor), tuple("show_closed", null));
        assertThat(reader.readFeed(Integer.toString(RoomIds.parseShard(roomId)), null, 0, 10_000)
                        .get()
                        .rulings())
                .filteredOn(entry -> entry.roomId().equals(roomId))
                .last()
                .returns(showId, FeedEntry::showId);
        assertThat(host.getRoom(roomId).get().closed()).isFalse();
    }

    @Test
    void hugeGameEliminatesWithoutListsAndHidesItsRooms() throws Exception {
        String showId = shows.createShow(ShowRequest.ofExpectedPlayers(100_000)).get();
        Map<String, ScriptedConnection> players = new HashMap<>();
        for (PlayerGrant grant :
                shows.createTokens(showId, List.of("right", "wrong", "revived")).get()) {
            players.put(grant.playerId(), ScriptedConnection.joinRoom(playerClient, grant, 0, "session"));
        }
        QuestionBody body = QUESTION.withCorrectChoices(List.of("right"));
        shows.openQuestion(showId, 1, body).get();
        shows.openQuestion(
                        showId,
                        2,
                        body,
                        ShowQuestionOptions.DEFAULT
                                .withSurvivorsOf(1)
                                .withExtraPlayers(List.of("revived"))
                                .withOpenAt(Instant.now()))
                .get();
        for (var player : players.entrySet()) {
            player.getValue().sendAnswer(1, 1_000, player.getKey());
        }

        assertThat(players.get("wrong").awaitFrame("prompt", 2).get("eligible").asBoolean())
                .isFalse();
        players.get("revived").sendAnswer(2, 1_000, "right");
        players.get("right").awaitFrame("prompt", 2);
        ShowOutcome outcome = shows.closeQuestion(showId, 2).get();
        assertThat(outcome)
                .extracting(ShowOutcome::closeReason, ShowOutcome::winnerVerified)
                .containsExactly("closed_by_host", false);
        assertThat(ShowVerifier.findDefect(
                        List.of(shows.awaitWholeRuling(showId, 1).get())))
                .isEmpty();
        assertThat(shows.voidQuestion(showId, 2, "test").get().voided()).isTrue();
        assertThat(shows.listShows(null, 100).get().shows()).map(Show::showId).contains(showId);
        assertProblem(
                host.getRoom(players.get("right")
                        .awaitFrame("welcome", 0)
                        .get("room_id")
                        .asText()),
                "room_not_found");

        shows.deleteShow(showId).get();
        assertThat(players.get("right").closeReason.get()).isEqualTo("room_closed");
        assertProblem(shows.getOutcome(showId, 1), "show_deleted");
    }

    @Test
    void erasureReachesARemovedPlayerAndEveryCopyOfAList() throws Exception {
        String listedRoomId = roomId;
        joinRoom("listed", 0);
        createRoom();
        var player = joinRoom("removed", 0);
        String showId = shows.createShow(ShowRequest.ofRooms(List.of(listedRoomId, roomId)))
                .get();
        shows.openQuestion(showId, 1, QUESTION.withExcludedPlayers(List.of("listed", "other")))
                .get();
        player.sendAnswer(1, 1_000, "any");
        player.awaitFrame("ruling", 1);
        host.removePlayer(roomId, "removed").get();

        shows.erasePlayer(showId, "removed").get();
        shows.erasePlayer(showId, "listed").get();

        assertThat(shows.getAnswer(showId, 1, "removed")
                        .get()
                        .evidence()
                        .path("erased")
                        .asBoolean())
                .isTrue();
        assertThat(shows.getQuestion(showId, 1).get().body().excludedPlayers()).containsExactly("other");
        assertThat(host.getQuestion(listedRoomId, 1).get().body().excludedPlayers())
                .isNull();
    }

    @Test
    void ordinaryRoomWithholdsItsRulingUntilTheRelease() throws Exception {
        String secret = UUID.randomUUID().toString();
        var winner = joinRoom("winner", 0);
        host.openQuestion(roomId, 1, QUESTION.withCorrectChoices(List.of(secret)), Publication.ON_RELEASE)
                .get();
        winner.sendAnswer(1, 1_000, secret);
        awaitRuling(1);

        assertHiddenFromReader(secret, "/v1/rooms/" + roomId);
        assertProblem(host.openQuestion(roomId, 2, QUESTION), "ruling_unreleased");
        assertThat(winner.frames).noneMatch(frame -> frame.has("digest"));
        assertThat(host.releaseRuling(roomId, 1).get().winner()).isEqualTo("winner");
        winner.awaitFrame("ruling", 1);

        List<OpenedQuestion> rooms = List.of(new OpenedQuestion(roomId, 2));
        // The release of a bulk opening waits for its window.
        host.openQuestions(rooms, QUESTION.withAnswerWindowMs(8000), Publication.ON_RELEASE)
                .get();
        assertProblem(host.releaseRulings(rooms), "question_open");
        winner.sendAnswer(2, 1_000, "any");
        awaitRuling(2);
        assertThat(reader.getRuling(roomId, 2).get()).isEmpty();
        host.releaseRulings(rooms).get();
        winner.awaitFrame("ruling", 2);
    }

    /** Reads the questions of each room or show in {@code paths}, every feed partition, and a backup of every shard. */
    private void assertHiddenFromReader(String secret, String... paths) throws Exception {
        for (String path : paths) {
            for (String suffix : List.of(
                    "", "/1", "/2", "/1/ruling", "/1/outcome", "/1/certificate", "/1/answers", "/1/answers/winner")) {
                assertThat(readText(path + "/questions" + suffix))
                        .as(path + suffix)
                        .doesNotContain(secret, "correct", "\"rank", "digest", "\"certificate\"");
            }
        }
        for (String partition : reader.listFeedPartitions().get()) {
            for (String path : paths) {
                assertThat(readText("/v1/feeds/" + partition + "/events"))
                        .contains("cursor")
                        .doesNotContain(path.substring(path.lastIndexOf('/') + 1));
            }
            String shardPath = "/v1/cluster/shards/" + partition;
            BackupCheckpoint checkpoint = reader.sendWithRetry("POST", shardPath + "/checkpoints", null)
                    .get()
                    .decodeBody(BackupCheckpoint.class);
            assertThat(readText(shardPath + "/backup?checkpoint_id=" + checkpoint.checkpointId()))
                    .as("backup")
                    .doesNotContain(secret);
        }
    }

    private String readText(String target) throws Exception {
        return new String(reader.sendOnce(0, "GET", target, null).get().body(), ISO_8859_1);
    }
}
