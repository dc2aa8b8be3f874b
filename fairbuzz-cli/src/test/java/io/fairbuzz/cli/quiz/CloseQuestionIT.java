package io.fairbuzz.cli.quiz;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.cli.launcher.LocalCluster;
import io.fairbuzz.cli.launcher.LocalClusterOptions;
import io.fairbuzz.client.host.HostClient;
import io.fairbuzz.client.host.HostClientOptions;
import io.fairbuzz.protocol.host.AwaitedPlayerList;
import io.fairbuzz.protocol.host.Outcome;
import io.fairbuzz.protocol.host.PlayerGrant;
import io.fairbuzz.protocol.host.QuestionBody;
import io.fairbuzz.protocol.host.RoomSettings;
import io.fairbuzz.protocol.host.Ruling;
import io.fairbuzz.protocol.host.RulingDigest;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
@Timeout(120)
class CloseQuestionIT {
    private final HttpClient httpClient = HttpClient.newHttpClient();

    @AfterEach
    void closeConnections() {
        httpClient.shutdownNow();
    }

    @Test
    void hostEndsTheWaitAfterThePrimaryHasFailed(@TempDir Path directory) throws Exception {
        try (var cluster = LocalCluster.start(LocalClusterOptions.of(directory, 3));
                var host = new HostClient(HostClientOptions.of(
                        cluster.getManifest().nodes().stream()
                                .map(node -> URI.create(node.httpUrl()))
                                .toList(),
                        cluster.getManifest().apiKey()))) {
            String roomId = host.createRoom(RoomSettings.DEFAULT).join();
            List<PlayerGrant> grants =
                    host.createTokens(roomId, List.of("ana", "bo")).join();
            ScriptedConnection ana = ScriptedConnection.joinRoom(httpClient, grants.get(0), 0, "session");
            ScriptedConnection.joinRoom(httpClient, grants.get(1), 0, "session");
            host.openQuestion(roomId, 1, QuestionBody.of("?").withAnswerWindowMs(60_000))
                    .join();
            ana.awaitFrame("prompt", 1);
            Thread.sleep(200);
            ana.sendAnswer(1, 150_000, "a");
            ana.awaitFrame("receipt", 1);

            AwaitedPlayerList awaited = host.listAwaitedPlayers(roomId, 1).join();
            assertThat(awaited.players())
                    .map(AwaitedPlayerList.AwaitedPlayer::playerId)
                    .containsExactly("bo");
            assertThat(awaited.remainingMs()).isPositive();

            cluster.killNode(host.getRoom(roomId).join().primary());
            Outcome outcome = host.closeQuestion(roomId, 1).join();

            assertThat(outcome)
                    .returns("closed_by_host", Outcome::closeReason)
                    .returns(1, Outcome::missingCount)
                    .returns("ana", Outcome::winner)
                    .returns(false, Outcome::winnerVerified);
            assertThat(host.closeQuestion(roomId, 1).join()).isEqualTo(outcome);
            Ruling ruling = host.awaitRuling(roomId, 1).join();
            assertThat(RulingDigest.computeDigest(ruling)).isEqualTo(outcome.digest());
            assertThat(host.listAwaitedPlayers(roomId, 1).join().awaitedCount()).isZero();
        }
    }
}
