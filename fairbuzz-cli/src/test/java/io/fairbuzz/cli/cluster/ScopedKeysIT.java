package io.fairbuzz.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.fairbuzz.cli.Main;
import io.fairbuzz.cli.launcher.LocalCluster;
import io.fairbuzz.cli.launcher.LocalClusterOptions;
import io.fairbuzz.client.host.HostClient;
import io.fairbuzz.client.host.HostClientOptions;
import io.fairbuzz.client.host.HostResponse;
import io.fairbuzz.loadtest.faults.Polling;
import io.fairbuzz.protocol.host.HostJson;
import io.fairbuzz.protocol.host.QuestionBody;
import io.fairbuzz.server.auth.KeyFile;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class ScopedKeysIT extends ClusterFixture {
    private static final String[] NODE_IDS = {"n1", "n2", "n3"};

    @Test
    void namespacesSeparateTeamsAndARevocationReachesEveryNode() throws Exception {
        cluster = LocalCluster.start(LocalClusterOptions.of(directory, 3));
        waitUntilHealthy(3);
        String quizSecret = addKey("quiz", "host,judge", "quiz");
        String otherSecret = addKey("other", "host,judge", "quiz-2");
        Polling.waitUntil(
                () -> listStatuses(otherSecret, NODE_IDS).equals(List.of(200, 200, 200)),
                "the new keys",
                Duration.ofSeconds(60));
        try (HostClient quiz = createClient(quizSecret);
                HostClient other = createClient(otherSecret);
                HostClient operator = new HostClient(getClientOptions())) {
            List<String> quizRoomIds = new ArrayList<>();
            for (int index = 0; index < 4; index++) {
                quizRoomIds.add(createResource(quiz, "room", "{'idempotency_key':'k" + index + "'}"));
                createResource(other, "room", "{'idempotency_key':'k" + index + "'}");
                createResource(operator, "room", "{'idempotency_key':'k" + index + "'}");
            }
            String showBody = "{'expected_players':100,'idempotency_key':'k'}";
            String showId = createResource(quiz, "show", showBody);
            assertThat(createResource(other, "show", showBody)).isNotEqualTo(showId);
            assertThat(createResource(quiz, "room", "{'idempotency_key':'k0'}")).isEqualTo(quizRoomIds.getFirst());
            assertThat(listIds(quiz, "room")).containsExactlyInAnyOrderElementsOf(quizRoomIds);
            assertThat(listIds(quiz, "show")).containsExactly(showId);
            assertThat(listIds(operator, "room")).hasSize(12);
            String token = callApi(quiz, "POST", "/v1/shows/" + showId + "/tokens", "{'player_ids':['ana']}")
                    .at("/tokens/0/token")
                    .asText();
            assertThat(Base64.getUrlDecoder().decode(token.split("\\.", -1)[1]))
                    .asString(StandardCharsets.UTF_8)
                    .contains("-quiz-");

            String roomId = quizRoomIds.getFirst();
            String voidPath = "/v1/rooms/" + roomId + "/questions/1/void";
            Instant start = Instant.now().minusSeconds(1);
            quiz.openQuestion(roomId, 1, QuestionBody.of("Buzz!")).join();
            quiz.awaitRuling(roomId, 1).join();
            assertThat(sendRequest(other, "PUT", voidPath, "{'reason':'x'}").status())
                    .isEqualTo(403);
            JsonNode judgement = callApi(quiz, "PUT", voidPath, "{'reason':'x'}");
            assertThat(judgement.get("actor").asText()).isEqualTo("quiz");
            assertThat(Instant.parse(judgement.get("time").asText())).isBetween(start, Instant.now());
            operator.deleteRoom(roomId).join();
            sendRequest(quiz, "DELETE", "/v1/shows/" + showId, "").requireSuccess();

            String operatorId = operator.listKeys().join().keys().getFirst().keyId();
            assertThat(listEvents(other)).isEmpty();
            assertThat(listEvents(quiz))
                    .allSatisfy(
                            event -> assertThat(Instant.parse(event.get("time").asText()))
                                    .isBetween(start, Instant.now()))
                    .map(event -> event.get("type").asText() + " "
                            + event.path("actor").asText())
                    .containsExactlyInAnyOrder(
                            "erased ",
                            "erased quiz",
                            "room_closed " + operatorId,
                            "room_deleted " + operatorId,
                            "show_closed quiz",
                            "show_deleted quiz");
            assertThat(runCommand("keys", "revoke", "otter")).isEqualTo(1);
            Polling.waitUntil(
                    () -> operator.revokeKey("other").join().unconfirmedNodes().isEmpty(),
                    "every node's confirmation",
                    Duration.ofSeconds(60));
            assertThat(listStatuses(otherSecret, NODE_IDS)).containsOnly(401);
            assertThat(listStatuses(quizSecret, NODE_IDS)).containsOnly(200);
        }

        cluster.stopNode("n3");
        assertThat(runCommand("keys", "revoke", "quiz")).isEqualTo(3);
        cluster.restartNode("n3");
        cluster.waitUntilReady("n3");
        assertThat(listStatuses(quizSecret, "n3")).containsOnly(401);
        assertThat(listStatuses(otherSecret, "n3")).containsOnly(401);
        waitForStatus("a risk", status -> status.risks().stream().anyMatch(risk -> risk.contains("revoked key quiz")));
        for (String keyId : List.of("quiz", "other")) {
            assertThat(Main.createCommandLine().execute("keys", "remove", keyId, "--keys-file=" + getKeysFile()))
                    .isZero();
        }
        waitForStatus("no risk", status -> status.risks().isEmpty());
    }

    private Path getKeysFile() {
        return directory.resolve("keys/client-keys.json");
    }

    private String addKey(String keyId, String scopes, String namespace) throws IOException {
        assertThat(Main.createCommandLine()
                        .execute(
                                "keys",
                                "add",
                                keyId,
                                "--keys-file=" + getKeysFile(),
                                "--scopes=" + scopes,
                                "--namespace=" + namespace))
                .isZero();
        return KeyFile.read(getKeysFile()).keys().getLast().secret();
    }

    private HostClient createClient(String secret, String... nodeIds) throws IOException {
        return new HostClient(HostClientOptions.of(getClientOptions(nodeIds).nodeUrls(), secret));
    }

    private List<Integer> listStatuses(String secret, String... nodeIds) throws IOException {
        List<Integer> statuses = new ArrayList<>();
        for (String nodeId : nodeIds) {
            try (HostClient client = createClient(secret, nodeId)) {
                statuses.add(sendRequest(client, "GET", "/v1/feeds", "").status());
            }
        }
        return statuses;
    }

    private static String createResource(HostClient client, String kind, String body) throws IOException {
        return callApi(client, "POST", "/v1/" + kind + "s", body)
                .get(kind + "_id")
                .asText();
    }

    private static List<String> listIds(HostClient client, String kind) throws IOException {
        List<String> ids = new ArrayList<>();
        for (String cursor = ""; cursor != null; ) {
            JsonNode page = callApi(client, "GET", "/v1/" + kind + "s?limit=1&after=" + cursor, "");
            ids.addAll(page.findValuesAsText(kind + "_id"));
            cursor = page.get("next").textValue();
        }
        return ids;
    }

    private static List<JsonNode> listEvents(HostClient client) throws IOException {
        List<JsonNode> events = new ArrayList<>();
        for (JsonNode partition : callApi(client, "GET", "/v1/feeds", "").get("partitions")) {
            callApi(client, "GET", "/v1/feeds/" + partition.asText() + "/events", "")
                    .get("events")
                    .forEach(events::add);
        }
        return events;
    }

    private static JsonNode callApi(HostClient client, String method, String target, String body) throws IOException {
        return HostJson.MAPPER.readTree(
                sendRequest(client, method, target, body).requireSuccess().body());
    }

    private static HostResponse sendRequest(HostClient client, String method, String target, String body) {
        return client.sendWithRetry(method, target, body.replace('\'', '"').getBytes(StandardCharsets.UTF_8))
                .join();
    }
}
