package io.fairbuzz.server.api;

import static io.fairbuzz.server.api.ApiServer.ROOM_ID;
import static io.fairbuzz.server.api.ApiServer.ROOM_PATH;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.fairbuzz.core.archive.RoomMetadata;
import io.fairbuzz.core.host.AwaitedPlayers;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.model.Answer;
import io.fairbuzz.core.model.AnswerEvidence;
import io.fairbuzz.core.model.CloseEvidence;
import io.fairbuzz.core.model.Durations;
import io.fairbuzz.core.model.JudgedAnswer;
import io.fairbuzz.core.model.PlayerOutcome;
import io.fairbuzz.core.model.RefusalReason;
import io.fairbuzz.core.model.RoomSettings;
import io.fairbuzz.protocol.host.HostJson;
import io.fairbuzz.server.api.calls.SchedulingShardClient;
import io.fairbuzz.server.api.http.ErrorCode;
import io.fairbuzz.server.api.http.Responses;
import io.fairbuzz.server.api.http.Route;
import io.fairbuzz.server.auth.PlayerIdentity;
import io.fairbuzz.server.auth.Scope;
import io.fairbuzz.server.cluster.map.Member;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HostApiTest {
    private static final String QUESTION_PATH = ROOM_PATH + "/questions/1";

    @AutoClose
    private final ApiServer server = new ApiServer().admitEveryWrite();

    @Test
    void documentsExactlyTheServedRoutesAndErrorCodes() {
        List<String> documentedRoutes = OpenApiDocument.ROOT
                .get("paths")
                .propertyStream()
                .flatMap(path -> path.getValue()
                        .propertyStream()
                        .map(Map.Entry::getKey)
                        .filter(key -> !key.equals("parameters"))
                        .map(method -> method.toUpperCase(Locale.ROOT) + " " + path.getKey()))
                .toList();
        List<String> pageRoutes = new PageRoutes(() -> 0, Runnable::run)
                .getRoutes().stream()
                        .filter(route -> route.scope() == Scope.PUBLIC)
                        .map(HostApiTest::describeRoute)
                        .toList();
        assertThat(server.api.getRoutes().stream()
                        .map(HostApiTest::describeRoute)
                        .filter(route -> !pageRoutes.contains(route)))
                .containsExactlyInAnyOrderElementsOf(documentedRoutes);
        assertThat(OpenApiDocument.ROOT
                        .at("/components/schemas/Problem/properties/code/enum")
                        .valueStream()
                        .map(JsonNode::asText))
                .containsExactlyInAnyOrderElementsOf(Stream.of(ErrorCode.values())
                        .map(Responses::getPublicName)
                        .toList());
    }

    @ParameterizedTest
    @ValueSource(strings = {"{}", "{\"room_id\":1}", "{\"room_id\":\"r\",\"undocumented\":1}"})
    void documentCheckRejectsAWrongResponse(String body) {
        assertThatThrownBy(() -> OpenApiDocument.assertExchange("POST", "/v1/rooms", "", 201, "application/json", body))
                .isInstanceOf(AssertionError.class);
    }

    @Test
    void checksTheCredentialOnEveryRoute() throws Exception {
        for (Route route : server.api.getRoutes()) {
            String path = String.join("/", route.segments())
                    .replace("{room_id}", ROOM_ID)
                    .replaceAll("\\{\\w+}", "1");
            if (List.of("/v1/play", "/v1/join").contains(path)
                    || (!path.startsWith("/v1") && !path.equals("/metrics"))) {
                continue;
            }
            String method = route.method().name();
            for (String key : List.of(
                    "",
                    "wrong",
                    server.keys.tokenKeys().getFirst(),
                    server.security.issuePlayerToken(ROOM_ID, "p", Duration.ofHours(1)))) {
                assertProblem(server.callWithKey(key, method, path, ""), 401, "unauthorized");
            }
            if (!method.equals("GET") && !path.equals("/v1/qr-codes") && !path.endsWith("/checkpoints")) {
                assertProblem(
                        server.callWithKey(server.keys.readOnlyApiKeys().getFirst(), method, path, "{}"),
                        403,
                        "read_only_key");
            }
        }
        assertThat(server.shardRequests).isEmpty();
        assertThat(server.callWithKey(server.keys.readOnlyApiKeys().getFirst(), "GET", "/v1/feeds", "")
                        .statusCode())
                .isEqualTo(200);
    }

    @Test
    void createsAndDescribesARoom() throws Exception {
        String roomId = readJson(server.call("POST", "/v1/rooms", "{\"max_link_delay_ms\":1500}"), 201)
                .get("room_id")
                .asText();
        RoomSettings settings = new RoomSettings(1_000_000, 1_500_000);
        assertThat(server.shardRequests)
                .singleElement()
                .usingRecursiveComparison()
                .ignoringFields("metadata.createdAtEpochMillis")
                .isEqualTo(new HostRequest.CreateRoom(roomId, settings));
        server.setReply(new HostReply.RoomState("n7", settings, 5, 2, true, RoomMetadata.NONE, false));
        assertThat(readJson(server.call("GET", ROOM_PATH, ""), 200).get("replicas"))
                .map(JsonNode::asText)
                .containsExactly("n1", "n2", "n0", "n7");
    }

    @Test
    void issuesVerifiableTokensInRequestOrder() throws Exception {
        server.setReply(new HostReply.TokensReserved(0));
        JsonNode grants = readJson(
                        server.call(
                                "POST", ROOM_PATH + "/tokens", "{\"player_ids\":[\"z\",\"<b>😀\"],\"lifetime_s\":600}"),
                        200)
                .get("tokens");
        assertThat(grants)
                .map(grant ->
                        server.security.verifyPlayerToken(grant.get("token").asText()))
                .containsExactly(new PlayerIdentity(ROOM_ID, "z"), new PlayerIdentity(ROOM_ID, "<b>😀"));
    }

    @Test
    void distinguishesARetryFromAnOpening() throws Exception {
        assertThat(server.call("PUT", QUESTION_PATH, "{\"prompt\":null}").statusCode())
                .isEqualTo(201);
        server.setReply(new HostReply.Created(true));
        assertThat(server.call("PUT", QUESTION_PATH, "{\"prompt\":null}").statusCode())
                .isEqualTo(200);
    }

    @ParameterizedTest
    @CsvSource({
        "ROOM_NOT_FOUND,404,room_not_found",
        "QUESTION_NOT_FOUND,404,question_not_found",
        "BODY_DIFFERS,409,body_differs",
        "PREVIOUS_QUESTION_OPEN,409,previous_question_open",
        "QUESTION_OUT_OF_ORDER,409,question_out_of_order",
        "READ_ONLY,409,room_read_only",
        "ROOM_CLOSED,409,room_closed",
        "ROOM_DELETED,410,room_deleted",
        "NOT_IN_BACKUP,410,not_in_backup",
        "UNAVAILABLE,503,unavailable",
        "OVERLOADED,429,overloaded"
    })
    void mapsShardFailures(HostReply.Reason reason, int status, String code) throws Exception {
        server.setReply(new HostReply.Failure(reason));
        assertProblem(server.call("PUT", QUESTION_PATH, "{\"prompt\":1}"), status, code);
        assertProblem(server.call("GET", QUESTION_PATH + "/ruling?replica=local", ""), 503, "unavailable");
    }

    @ParameterizedTest
    @CsvSource({
        "GET,/questions/1/ruling?wait_ms=30001,400,invalid_field",
        "GET,/questions/1/ruling?limit=10001,400,invalid_field",
        "GET,/questions/1/ruling?offset=-1,400,invalid_field",
        "GET,/questions/1/ruling?replica=any,400,invalid_field",
        "GET,/questions/x/ruling,400,invalid_field",
        "GET,/questions/0/ruling,404,question_not_found",
        "GET,/questions/1/answers/%0A,400,invalid_field",
        "PUT,/questions/4294967297,409,question_out_of_order",
        "POST,/questions/1,405,method_not_allowed",
        "GET,/seats,404,route_not_found"
    })
    void rejectsInvalidTargetsBeforeTheShard(String method, String suffix, int status, String code) throws Exception {
        assertProblem(server.call(method, ROOM_PATH + suffix, "{\"prompt\":1}"), status, code);
        assertThat(server.shardRequests).isEmpty();
    }

    @Test
    void refusesTheRoutesOfThisReleaseUntilEveryMemberIsUpgraded() throws Exception {
        assertProblem(server.call("POST", QUESTION_PATH + "/close", ""), 409, "upgrade_incomplete");
        assertProblem(server.call("GET", QUESTION_PATH + "/awaited", ""), 409, "upgrade_incomplete");
        String opening =
                "{\"rooms\":[{\"room_id\":\"r0-0123456789abcdef\",\"question\":1}],\"body\":{\"prompt\":1},\"publish\":\"after_window\"}";
        assertThat(server.call("POST", "/v1/questions", opening).body()).contains("upgrade_incomplete");
        server.cluster.hasControlLeader = false;
        assertProblem(server.call("GET", QUESTION_PATH + "/awaited", ""), 503, "unavailable");
        assertThat(server.shardRequests).isEmpty();

        server.cluster.raiseProtocolVersion();
        server.setReply(new HostReply.Awaited(AwaitedPlayers.selectLongest(
                List.of(new AwaitedPlayers.Entry("ana", 400_000), new AwaitedPlayers.Entry("bo", 1_900_000)))));
        assertThat(server.call("GET", QUESTION_PATH + "/awaited", "").body()).endsWith("""
"awaited_count":2,"remaining_ms":1900,"players":[{"player_id":"bo","remaining_ms":1900},{"player_id":"ana","remaining_ms":400}]}""");
    }

    @Test
    void deniesAnUnknownShardOnlyWithAControlLeader() throws Exception {
        assertProblem(server.call("GET", "/v1/rooms/r9-0123456789abcdef", ""), 404, "room_not_found");
        assertProblem(server.call("GET", "/v1/feeds/9", ""), 404, "feed_not_found");
        server.cluster.hasControlLeader = false;
        assertProblem(server.call("GET", "/v1/rooms/r9-0123456789abcdef", ""), 503, "unavailable");
        assertProblem(server.call("GET", "/v1/rooms/malformed", ""), 404, "room_not_found");
    }

    @Test
    void listsRoomsAndPartitionsOnlyFromAConfirmedMap() throws Exception {
        server.setReply(new HostReply.RoomList(List.of(), false));
        assertThat(server.call("GET", "/v1/rooms", "").statusCode()).isEqualTo(200);
        server.cluster.hasControlLeader = false;
        assertProblem(server.call("GET", "/v1/rooms", ""), 503, "unavailable");
        assertProblem(server.call("GET", "/v1/feeds", ""), 503, "unavailable");
    }

    @Test
    void servesRulingsAndFeeds() throws Exception {
        server.setReply(new HostReply.Pending());
        assertThat(server.call("GET", QUESTION_PATH + "/ruling?wait_ms=30000&offset=2&limit=3", "")
                        .statusCode())
                .isEqualTo(202);
        server.setReply(new HostReply.FeedPage(List.of(), 8, true));
        assertThat(readJson(server.call("GET", "/v1/feeds/2?after=7", ""), 200)
                        .get("cursor")
                        .textValue())
                .isEqualTo("8");
        assertThat(server.shardRequests)
                .containsExactly(
                        new HostRequest.GetRuling(ROOM_ID, 1, 2, 3, 30_000),
                        new HostRequest.GetFeed(7, SchedulingShardClient.MAX_SMALL_ITEM_COUNT, 0));
        server.setReply(new HostReply.RulingPage(RulingEncoderTest.SUMMARY, RulingEncoderTest.ENTRIES));
        assertThat(server.call("GET", QUESTION_PATH + "/ruling?replica=local", "")
                        .body())
                .isEqualTo(RulingEncoderTest.EXPECTED_JSON);
        assertThat(readJson(server.call("GET", "/v1/feeds", ""), 200).get("partitions"))
                .hasSize(3);
    }

    @Test
    void reportsEvidenceForAPercentEncodedPlayerId() throws Exception {
        JudgedAnswer late = new JudgedAnswer(
                new Answer(200_000, "b"),
                RefusalReason.LATE,
                new AnswerEvidence(
                        Durations.UNKNOWN,
                        900_000,
                        950_000,
                        170,
                        1_200,
                        200,
                        30,
                        true,
                        false,
                        false,
                        null,
                        Durations.UNKNOWN,
                        false,
                        false));
        server.setReply(new HostReply.AnswerState(
                PlayerOutcome.NO_ANSWER,
                true,
                false,
                null,
                late,
                new CloseEvidence(CloseEvidence.Reason.DEADLINE, 910_000, 900_000, 1, false)));
        assertThat(readJson(server.call("GET", QUESTION_PATH + "/answers/a+b%2F%20%F0%9F%98%80", ""), 200))
                .isEqualTo(HostJson.MAPPER.readTree("""
                {"status": "no_answer", "evidence": {"eligible": true, "passed": false,
                 "late_answer": {"reaction_us": 200000, "choice": "b", "refusal": "late", "round_trip_us": null,
                   "min_round_trip_us": 900000, "arrival_us": 950000, "allowance_ms": 1200, "pause_ms": 200,
                   "predicted_delay_ms": 170, "unexplained_delay_ms": 30,
                   "reconnected": true, "failover": false, "flags": ["unverified_round_trip"]},
                 "close": {"reason": "deadline", "duration_us": 910000, "deadline_us": 900000, "silent_count": 1,
                   "failover": false}}}
                """));
        assertThat(server.shardRequests).containsExactly(new HostRequest.GetAnswer(ROOM_ID, 1, "a+b/ 😀"));
    }

    @Test
    void servesOperatorRoutes() throws Exception {
        assertThat(server.call("GET", "/readyz", "").statusCode()).isEqualTo(200);
        server.ready = false;
        assertProblem(server.callWithKey("", "GET", "/readyz", ""), 503, "unavailable");
        assertThat(server.call("GET", "/healthz", "").statusCode()).isEqualTo(200);
        assertThat(readJson(server.call("GET", "/v1/cluster", ""), 200).get("nodes"))
                .hasSize(1);
        assertThat(server.call("PUT", "/v1/cluster/nodes/n1/drain", "").statusCode())
                .isEqualTo(204);
        assertThat(server.cluster.getView().getMembers())
                .filteredOn(Member::draining)
                .map(Member::nodeId)
                .containsExactly("n1");
        assertProblem(server.call("DELETE", "/v1/cluster/nodes/n9/drain", ""), 404, "node_not_found");
        server.call("PUT", QUESTION_PATH, "{\"prompt\":1}");
        assertThat(server.call("GET", "/metrics", "").body())
                .contains("fairbuzz_ready 0", "/v1/rooms/{room_id}/questions/{question}")
                .doesNotContain(ROOM_ID);
    }

    @Test
    void servesOnlyPackagedFiles() throws Exception {
        assertThat(server.callWithKey("", "GET", "/sdk/index.js", "").headers().map())
                .containsEntry("content-type", List.of("text/javascript; charset=utf-8"))
                .containsKeys("content-security-policy", "x-content-type-options", "access-control-allow-origin");
        assertProblem(server.callWithKey("", "GET", "/pages/..%2Fsdk%2Findex.js", ""), 404, "route_not_found");
        assertThat(server.callWithKey("", "GET", "/openapi.yaml", "").body()).startsWith("openapi:");
        assertThat(readJson(server.call("POST", "/v1/qr-codes", "{\"text\":\"a\"}"), 200)
                        .get("rows"))
                .hasSizeGreaterThan(20);
    }

    private static String describeRoute(Route route) {
        return route.method() + " " + String.join("/", route.segments());
    }

    private static JsonNode readJson(HttpResponse<String> response, int expectedStatus) throws IOException {
        assertThat(response.statusCode())
                .as("%s: %s", response, response.body())
                .isEqualTo(expectedStatus);
        return HostJson.MAPPER.readTree(response.body());
    }

    private static void assertProblem(HttpResponse<String> response, int status, String code) throws IOException {
        assertThat(readJson(response, status).get("code").asText()).isEqualTo(code);
        assertThat(response.headers().firstValue("content-type")).contains("application/problem+json");
        assertThat(response.headers().firstValue("retry-after").isPresent()).isEqualTo(status == 429 || status == 503);
    }
}
