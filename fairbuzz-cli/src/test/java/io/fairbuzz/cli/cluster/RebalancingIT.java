package io.fairbuzz.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.cli.launcher.LocalCluster;
import io.fairbuzz.cli.launcher.LocalClusterOptions;
import io.fairbuzz.client.host.HostClient;
import io.fairbuzz.client.player.PlayerClient;
import io.fairbuzz.client.player.PlayerListener;
import io.fairbuzz.client.player.PlayerSession;
import io.fairbuzz.protocol.host.PlayerGrant;
import io.fairbuzz.protocol.host.QuestionBody;
import io.fairbuzz.protocol.host.RoomRequest;
import io.fairbuzz.protocol.host.RoomSettings;
import io.fairbuzz.protocol.player.ServerMessage;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class RebalancingIT extends ClusterFixture {
    private static final int PLAYER_COUNT = 300;

    /** Too few for any move, even with some surplus connections. The others join during the first question, so that no move can overlap its opening. */
    private static final int EARLY_PLAYER_COUNT = 200;

    /** Longer than the control leader takes to order moves, so that they are due during the first question. */
    private static final long MOVE_DELAY_MILLIS = 10_000;

    private final CompletableFuture<Void> firstAnswersDue = new CompletableFuture<>();

    @Test
    void placesRoomsByExpectedSizeAndReturnsPlayersToThePrimaryBetweenQuestions() throws Exception {
        cluster = LocalCluster.start(LocalClusterOptions.of(directory, 3));
        waitUntilHealthy(3);
        try (HostClient host = new HostClient(getClientOptions());
                PlayerClient players = new PlayerClient()) {
            String roomId = host.createRoom(RoomRequest.of(RoomSettings.DEFAULT).withExpectedPlayers(PLAYER_COUNT))
                    .join();
            String primary = host.getRoom(roomId).join().primary();
            assertThat(Stream.generate(() -> host.createRoom(RoomSettings.DEFAULT)
                                    .thenCompose(host::getRoom)
                                    .join()
                                    .primary())
                            .limit(6))
                    .doesNotContain(primary);

            List<String> playerIds = IntStream.range(0, PLAYER_COUNT)
                    .mapToObj(index -> "p" + index)
                    .toList();
            List<PlayerGrant> grants = host.createTokens(roomId, playerIds).join();
            joinRemotely(players, grants.subList(0, EARLY_PLAYER_COUNT));
            waitForRemotePlayers(EARLY_PLAYER_COUNT, EARLY_PLAYER_COUNT);
            openQuestion(host, roomId, 1);
            joinRemotely(players, grants.subList(EARLY_PLAYER_COUNT, PLAYER_COUNT));
            waitForRemotePlayers(PLAYER_COUNT, PLAYER_COUNT);
            Thread.sleep(MOVE_DELAY_MILLIS);
            waitForRemotePlayers(PLAYER_COUNT, PLAYER_COUNT);
            firstAnswersDue.complete(null);
            assertUndisturbedRuling(host, roomId, 1, EARLY_PLAYER_COUNT);

            waitForRemotePlayers(PLAYER_COUNT, 0);
            openQuestion(host, roomId, 2);
            assertUndisturbedRuling(host, roomId, 2, PLAYER_COUNT);
        }
    }

    private void joinRemotely(PlayerClient players, List<PlayerGrant> grants) {
        for (PlayerGrant grant : grants) {
            // A rejoin would dial its only endpoint again every 300 ms, and each surplus connection counts as a player.
            players.joinRoomFirstTime(grant.token(), grant.endpoints().subList(1, 2), createListener(players));
        }
    }

    private void waitForRemotePlayers(int playerCount, int expectedCount) throws Exception {
        waitForStatus(
                expectedCount + " remote players",
                status -> status.shards().stream()
                                        .mapToInt(shard -> shard.playerCount())
                                        .sum()
                                == playerCount
                        && status.nodes().stream()
                                        .mapToInt(node -> node.remotePlayerCount())
                                        .sum()
                                == expectedCount);
    }

    private static void openQuestion(HostClient host, String roomId, int question) {
        host.openQuestion(roomId, question, QuestionBody.of("Buzz!").withAnswerWindowMs(120_000))
                .join();
    }

    private static void assertUndisturbedRuling(HostClient host, String roomId, int question, int answerCount) {
        assertThat(host.awaitRuling(roomId, question).join().rankedCount()).isEqualTo(answerCount);
        assertThat(host.listAnswers(roomId, question, null, PLAYER_COUNT).join().answers())
                .hasSize(answerCount)
                .noneMatch(answer -> answer.evidence().get("reconnected").asBoolean());
    }

    private PlayerListener createListener(PlayerClient players) {
        return new PlayerListener() {
            @Override
            public void onPrompt(PlayerSession session, ServerMessage.Prompt prompt) {
                firstAnswersDue.thenRun(() -> players.scheduleAt(
                        players.getTimeMicros() + 200_000, () -> session.submitAnswer(prompt.question(), null)));
            }
        };
    }
}
