package io.fairbuzz.cli.quiz;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.fairbuzz.protocol.host.PlayerGrant;
import io.fairbuzz.protocol.player.CloseCodes;
import java.net.http.HttpClient;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The standby's frames, as docs/protocol.md describes them. */
@Tag("slow")
class StandbyIT extends QuizFixture {
    private final HttpClient client = HttpClient.newHttpClient();

    @AfterAll
    void closeClient() {
        client.shutdownNow();
    }

    @Test
    void promotedStandbyGetsTheOpenQuestionAndItsRuling() throws Exception {
        PlayerGrant grant = createGrant("ada", 600, "player");
        ScriptedConnection main = connectPlayer(grant, 0, "session");
        JsonNode offer = main.awaitFrame("welcome", 0);
        ScriptedConnection standby = joinStandby(grant, offer, getStandbyEndpoint(offer));
        JsonNode standbyWelcome = standby.awaitFrame("welcome", 0);
        assertThat(standbyWelcome.get("node")).isNotEqualTo(offer.get("node"));
        assertThat(standbyWelcome.has("standby_endpoints")).isFalse();
        host.openQuestion(roomId, 1, QUESTION).get();
        main.awaitFrame("prompt", 1);

        standby.sendFrame(Map.of("type", "promote"));

        JsonNode confirmation = standby.awaitFrames("welcome", 0, 2).getLast();
        assertThat(getStandbyEndpoint(confirmation))
                .isNotEqualTo(confirmation.get("endpoint").asText());
        standby.sendAnswer(1, 0, "a");
        assertThat(standby.awaitFrame("ruling", 1).get("winner").asText()).isEqualTo("ada");
    }

    @Test
    void nodeOfTheMainConnectionRefusesItsStandby() throws Exception {
        PlayerGrant grant = createGrant("ada", 600, "player");
        JsonNode offer = connectPlayer(grant, 0, "session").awaitFrame("welcome", 0);

        assertClosed(joinStandby(grant, offer, offer.get("endpoint").asText()), CloseCodes.SAME_NODE_REASON);
    }

    @Test
    void spectatorGetsNoStandby() throws Exception {
        PlayerGrant grant = createGrant("screen", 600, "spectator");
        JsonNode welcome = connectPlayer(grant, 0, "session").awaitFrame("welcome", 0);

        assertThat(welcome.has("standby_endpoints")).isFalse();
        assertClosed(joinStandby(grant, welcome, grant.endpoints().get(1)), CloseCodes.NO_STANDBY_REASON);
    }

    @Test
    void stoppingNodeClosesAStandbyWithoutAMove() throws Exception {
        PlayerGrant grant = createGrant("ada", 600, "player");
        ScriptedConnection main = connectPlayer(grant, 0, "session");
        JsonNode offer = main.awaitFrame("welcome", 0);
        ScriptedConnection standby = joinStandby(grant, offer, getStandbyEndpoint(offer));
        String nodeId = standby.awaitFrame("welcome", 0).get("node").asText();

        cluster.stopNode(nodeId);
        try {
            assertClosed(standby, CloseCodes.NO_STANDBY_REASON);
            host.openQuestion(roomId, 1, QUESTION).get();
            main.sendAnswer(1, 0, "a");
            assertThat(awaitRuling(1).winner()).isEqualTo("ada");
        } finally {
            cluster.restartNode(nodeId);
            cluster.waitUntilReady(nodeId);
        }
    }

    @Test
    void playersLearnHowManyTheRoomStillAwaits() throws Exception {
        ScriptedConnection first = joinRoom("first", 0);
        ScriptedConnection second = joinRoom("second", 1);
        host.openQuestion(roomId, 1, QUESTION.withCloseAfter(1, 0)).get();

        first.sendAnswer(1, 0, "a");

        JsonNode progress = second.awaitFrame("progress", 1);
        assertThat(progress.get("responded_count").asInt()).isEqualTo(1);
        assertThat(progress.get("player_count").asInt()).isEqualTo(2);
        assertThat(progress.get("remaining_ms").asInt()).isBetween(0, 45_000);
    }

    private static String getStandbyEndpoint(JsonNode welcome) {
        return welcome.get("standby_endpoints").get(0).asText();
    }

    private ScriptedConnection joinStandby(PlayerGrant grant, JsonNode mainWelcome, String endpoint) {
        ScriptedConnection standby = ScriptedConnection.openConnection(client, endpoint);
        standby.sendFrame(Map.of(
                "type",
                "join",
                "token",
                grant.token(),
                "session_id",
                "session",
                "standby",
                true,
                "main_node",
                mainWelcome.get("node")));
        return standby;
    }

    private static void assertClosed(ScriptedConnection standby, String expectedReason) throws Exception {
        assertThat(standby.closeReason.get(30, SECONDS)).isEqualTo(expectedReason);
        assertThat(standby.closeCode).isCompletedWithValue(CloseCodes.TRY_NEXT_ENDPOINT);
        assertThat(standby.frames).noneMatch(frame -> frame.get("type").asText().equals("move"));
    }
}
