package io.fairbuzz.cli.quiz;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.protocol.host.PlayerGrant;
import io.fairbuzz.protocol.player.CloseCodes;
import java.net.http.HttpClient;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class ExplicitLeaveIT extends QuizFixture {
    @Test
    void normalCloseGivesUpTheSeatOnlyWithTheLeaveReason() throws Exception {
        try (HttpClient client = HttpClient.newHttpClient()) {
            joinAndClose(client, "lost", "");
            // A close that counts as a leave takes effect after 200 ms.
            Thread.sleep(1000);
            joinAndClose(client, "leaving", CloseCodes.LEAVE_REASON);
        }
        while (host.getRoom(roomId).get().playerCount() > 1) {
            Thread.sleep(50);
        }

        host.openQuestion(roomId, 1, QUESTION).get();
        joinRoom("lost", 1).sendAnswer(1, 1_000, "a");

        assertThat(awaitRuling(1).winner()).isEqualTo("lost");
    }

    private void joinAndClose(HttpClient client, String playerId, String reason) throws Exception {
        PlayerGrant grant = host.createTokens(roomId, List.of(playerId)).get().getFirst();
        var connection =
                ScriptedConnection.openConnection(client, grant.endpoints().getFirst());
        connection.closeOnWelcome(CloseCodes.NORMAL, reason);
        connection.sendFrame(
                Map.of("type", "join", "token", grant.token(), "session_id", "first-session", "explicit_leave", true));
        connection.awaitFrame("welcome", 0);
        connection.closeCode.get();
    }
}
