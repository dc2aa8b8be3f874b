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
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class RebalancingIT extends ClusterFixture {
    private static final int PLAYER_COUNT = 300;

    /** Longer than the control leader takes to order moves, so that they are due during the first question. */
    private static final long FIRST_REACTION_MICROS = 10_000_000;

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
            for (PlayerGrant grant : host.createTokens(roomId, playerIds).join()) {
                players.joinRoom(grant.token(), grant.endpoints().subList(1, 2), createListener(players));
            }
            waitForRemotePlayers(PLAYER_COUNT);
            playUndisturbedQuestion(host, roomId, 1);
            waitForRemotePlayers(0);
            playUndisturbedQuestion(host, roomId, 2);
        }
    }

    private void waitForRemotePlayers(int expectedCount) throws Exception {
        waitForStatus(
                expectedCount + " remote players",
                status -> status.shards().stream()
                                        .mapToInt(shard -> shard.playerCount())
                                        .sum()
                                == PLAYER_COUNT
                        && status.nodes().stream()
                                        .mapToInt(node -> node.remotePlayerCount())
                                        .sum()
                                == expectedCount);
    }

    private static void playUndisturbedQuestion(HostClient host, String roomId, int question) {
        host.openQuestion(roomId, question, QuestionBody.of("Buzz!").withAnswerWindowMs(15_000))
                .join();

        assertThat(host.awaitRuling(roomId, question).join().rankedCount()).isEqualTo(PLAYER_COUNT);
        assertThat(host.listAnswers(roomId, question, null, PLAYER_COUNT).join().answers())
                .hasSize(PLAYER_COUNT)
                .noneMatch(answer -> answer.evidence().get("reconnected").asBoolean());
    }

    private static PlayerListener createListener(PlayerClient players) {
        return new PlayerListener() {
            @Override
            public void onPrompt(PlayerSession session, ServerMessage.Prompt prompt) {
                long reactionMicros = prompt.question() == 1 ? FIRST_REACTION_MICROS : 200_000;
                players.scheduleAt(
                        players.getTimeMicros() + reactionMicros, () -> session.submitAnswer(prompt.question(), null));
            }
        };
    }
}
