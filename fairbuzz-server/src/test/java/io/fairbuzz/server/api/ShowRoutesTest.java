package io.fairbuzz.server.api;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.archive.QuestionOutcome;
import io.fairbuzz.core.archive.RoomMetadata;
import io.fairbuzz.core.archive.RulingHeader;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostReply.ShowQuestion.Phase;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.host.JudgedRuling;
import io.fairbuzz.core.host.ListedQuestion;
import io.fairbuzz.core.host.ListedRoom;
import io.fairbuzz.core.host.QuestionId;
import io.fairbuzz.core.model.ChoiceCount;
import io.fairbuzz.core.model.CloseEvidence;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.RankingEntry;
import io.fairbuzz.core.model.RoomSettings;
import io.fairbuzz.core.model.RulingSummary;
import io.fairbuzz.core.model.ShowDefinition;
import io.fairbuzz.core.model.ShowLink;
import io.fairbuzz.core.model.ShowRuling;
import io.fairbuzz.core.model.Withholding;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class ShowRoutesTest {
    private static final String SHOW_ID = "s1-0123456789abcdef";
    private static final String PARTITION_ID = "p2-0123456789abcdef";
    private static final String SHOW_PATH = "/v1/shows/" + SHOW_ID;
    private static final String QUESTION_PATH = SHOW_PATH + "/questions/2";
    private static final List<String> READ_SUFFIXES = List.of("", "/ruling", "/outcome", "/certificate");

    @AutoClose
    private final ApiServer server = new ApiServer().admitEveryWrite();

    @BeforeEach
    void finishUpgrade() {
        server.cluster.raiseProtocolVersion();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {}                                          | either room_ids
            {"room_ids":[]}                             | either room_ids
            {"room_ids":["a"],"expected_players":5}     | not both
            {"room_ids":["a","b","a"]}                  | room_ids[2] must be given once
            {"room_ids":["p2-0123456789abcdef"]}        | room_ids[0] must be a room ID
            {"room_ids":["a"],"max_link_delay_ms":2000} | max_link_delay_ms requires expected_players
            {"expected_players":10000001}               | from 1 to 10000000
            {"rooms":["a"]}                             | the nearest valid field is room_ids
            """)
    void refusesAnInvalidShow(String body, String expectedDetail) throws Exception {
        assertRefusal(server.call("POST", "/v1/shows", body), expectedDetail);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "publish":"after_window"              | publish must be
            "open_at":"2030-06-01T20:00:00"       | with an offset
            "open_at":"1970-01-01T00:00:01Z"      | with an offset
            "open_at":1906574400000               | with an offset
            "survivors_of":2                      | below question=2
            "survivors_of":1,"allowed_players":[] | list the exceptions in extra_players
            "extra_players":["a"]                 | extra_players requires survivors_of
            """)
    void refusesAnInvalidQuestion(String fields, String expectedDetail) throws Exception {
        assertRefusal(server.call("PUT", QUESTION_PATH, "{\"prompt\":1," + fields + "}"), expectedDetail);
    }

    @Test
    void passesEveryOptionToTheRoot() throws Exception {
        assertThat(server.call("PUT", QUESTION_PATH, """
                {"prompt":1,"publish":"on_release","open_at":"2030-06-01T22:00:00.5+02:00","survivors_of":1,"extra_players":["a"]}""").statusCode()).isEqualTo(201);

        QuestionSettings settings = ((HostRequest.ScheduleShowQuestion)
                        List.copyOf(server.shardRequests).getLast())
                .settings();
        assertThat(settings.getShowLink()).isEqualTo(new ShowLink(SHOW_ID, 2, true, 1_906_574_400_500L, 1));
        assertThat(settings.allowedPlayers()).containsExactly("a");
    }

    @ParameterizedTest
    @CsvSource({"1, true, 409", "2, true, 201", "1, false, 201"})
    void refusesOnlyANewQuestionAfterARecoveryOfARoom(int lastQuestion, boolean partResponds, int expectedStatus)
            throws Exception {
        server.shard = request -> switch (request) {
            case HostRequest.GetShow _ ->
                completedFuture(new HostReply.ShowState(
                        new ShowDefinition(SHOW_ID, List.of(ApiServer.ROOM_ID), 0),
                        new ListedRoom(SHOW_ID, null, false, 0, 0, lastQuestion, false)));
            case HostRequest.FindReadOnlyRooms find ->
                partResponds ? completedFuture(new HostReply.RoomIdList(find.roomIds())) : new CompletableFuture<>();
            default -> completedFuture(new HostReply.Created(false));
        };

        HttpResponse<String> response = server.call("PUT", QUESTION_PATH, "{\"prompt\":1}");

        assertThat(response.statusCode()).isEqualTo(expectedStatus);
        if (expectedStatus == 409) {
            assertThat(response.body()).contains("room_read_only", ApiServer.ROOM_ID);
            assertThat(server.shardRequests).noneMatch(HostRequest.ScheduleShowQuestion.class::isInstance);
        }
    }

    @Test
    void roomRoutesReachNeitherARootNorAPartition() throws Exception {
        for (String id : List.of(SHOW_ID, PARTITION_ID)) {
            assertThat(server.call("GET", "/v1/rooms/" + id + "/questions/1/ruling", "")
                            .statusCode())
                    .isEqualTo(404);
            assertThat(server.call("DELETE", "/v1/rooms/" + id, "").statusCode())
                    .isEqualTo(404);
            assertRefusal(
                    server.call("POST", "/v1/releases", "{\"rooms\":[{\"room_id\":\"" + id + "\",\"question\":1}]}"),
                    "a room ID");
        }
        assertThat(server.call("GET", "/v1/shows/" + ApiServer.ROOM_ID, "").body())
                .contains("show_not_found");
        assertThat(server.shardRequests).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"ROOM_NOT_FOUND, show_not_found", "ROOM_CLOSED, show_closed", "ROOM_DELETED, show_deleted"})
    void namesTheShowInAFailureOfItsRoot(HostReply.Reason reason, String expectedCode) throws Exception {
        server.setReply(new HostReply.Failure(reason));

        assertThat(server.call("PUT", QUESTION_PATH, "{\"prompt\":1}").body())
                .contains(expectedCode, "show_id=" + SHOW_ID);
    }

    @Test
    void bulkReleaseReleasesNothingWhileOneRoomIsOpen() throws Exception {
        server.shard = request -> completedFuture(
                ((HostRequest.GetRuling) request).question() == 1
                        ? new HostReply.RulingPage(RulingEncoderTest.SUMMARY, List.of())
                        : new HostReply.Pending());
        String body = """
                {"rooms":[{"room_id":"%s","question":1},{"room_id":"r2-0123456789abcdef","question":2}]}""".formatted(ApiServer.ROOM_ID);

        assertThat(server.call("POST", "/v1/releases", body).body()).contains("question_open", "r2-0123456789abcdef");
        assertThat(server.shardRequests).hasOnlyElementsOfType(HostRequest.GetRuling.class);
    }

    @Test
    void documentsOfAHugeGameMatchTheSchemaAndNameNoPartition() throws Exception {
        serveQuestion(Phase.WITHHELD);

        for (String suffix : READ_SUFFIXES) {
            HttpResponse<String> response = server.call("GET", QUESTION_PATH + suffix, "");
            assertThat(response.statusCode()).as(suffix).isEqualTo(200);
            assertThat(response.body()).doesNotContain(PARTITION_ID, "room_id");
        }
        assertThat(server.call("GET", SHOW_PATH, "").body()).contains("\"player_count\":7", "\"primary\":\"n0\"");
        assertThat(server.call("GET", SHOW_PATH + "/rooms", "").body()).doesNotContain(PARTITION_ID);
        assertThat(server.call("GET", SHOW_PATH + "/questions?after=1", "").body())
                .contains("withheld", "secret-choice");
    }

    @ParameterizedTest
    @EnumSource(Phase.class)
    void readOnlyKeyLearnsNothingBeforeThePublication(Phase phase) throws Exception {
        serveQuestion(phase);
        StringBuilder text = new StringBuilder();

        for (String path : Stream.concat(
                        READ_SUFFIXES.stream().map(QUESTION_PATH::concat), Stream.of(SHOW_PATH + "/questions?after=1"))
                .toList()) {
            text.append(server.callWithKey(server.keys.readOnlyApiKeys().getFirst(), "GET", path, "")
                    .body());
        }

        assertThat(text.indexOf("secret-prompt") >= 0).isEqualTo(phase != Phase.SCHEDULED);
        for (String secret : List.of("secret-choice", "secret-winner", "digest", "certificate")) {
            assertThat(text.indexOf(secret) >= 0).as(secret).isEqualTo(phase == Phase.PUBLISHED);
        }
    }

    private void serveQuestion(Phase phase) {
        var link = new ShowLink(SHOW_ID, 2, true, 0, 0);
        var body = new QuestionSettings(
                        "\"secret-prompt\"", 1_000_000, 0, List.of("secret-choice"), null, List.of(), "ab")
                .withWithholding(Withholding.createForShow(link));
        var evidence = new CloseEvidence(CloseEvidence.Reason.ALL_RESPONDED, 1, 1, 0, 0, 0, 0);
        var summary =
                new RulingSummary(SHOW_ID, 2, 1_000_000, "secret-winner", 1, "ab".repeat(32), evidence.reason(), true);
        var winner = new RankingEntry(1, "secret-winner", 5, "secret-choice", true, List.of(), PARTITION_ID);
        var ruling = new ShowRuling(
                summary, evidence, List.of(winner), winner, 1, List.of(new ChoiceCount("secret-choice", 1)), 0, null);
        var judged = new JudgedRuling(
                new RulingHeader(summary, evidence, "ab", 1, false, link, null),
                List.of(),
                new QuestionOutcome(false, winner, true),
                List.of());
        boolean isRuled = phase == Phase.WITHHELD || phase == Phase.PUBLISHED;
        server.shard = request -> completedFuture(
                switch (request) {
                    case HostRequest.GetShowQuestion _ ->
                        new HostReply.ShowQuestion(
                                phase,
                                new ListedQuestion(2, body, null, isRuled ? judged : null, false),
                                isRuled ? ruling : null);
                    case HostRequest.GetShow _ ->
                        new HostReply.ShowState(
                                new ShowDefinition(SHOW_ID, List.of(PARTITION_ID), 100),
                                new ListedRoom(SHOW_ID, null, false, 0, 0, 2, false));
                    case HostRequest.GetRoom _ ->
                        new HostReply.RoomState(
                                "n0", new RoomSettings(0, 0), 7, 2, false, new RoomMetadata(null, 0), false);
                    case HostRequest.GetWithheldRulings _ ->
                        new HostReply.WithheldRulings(List.of(new QuestionId(SHOW_ID, 2)));
                    case HostRequest.ListShowLateWinners _ -> new HostReply.ShowLateWinners(List.of());
                    default -> throw new AssertionError(request);
                });
    }

    private void assertRefusal(HttpResponse<String> response, String expectedDetail) {
        assertThat(response.statusCode()).isEqualTo(400);
        assertThat(response.body()).contains(expectedDetail);
        assertThat(server.shardRequests).isEmpty();
    }
}
