package io.fairbuzz.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.client.host.HostClient;
import io.fairbuzz.client.player.PlayerClient;
import io.fairbuzz.client.player.PlayerListener;
import io.fairbuzz.client.player.PlayerSession;
import io.fairbuzz.loadtest.faults.Polling;
import io.fairbuzz.protocol.host.PlayerGrant;
import io.fairbuzz.protocol.host.PlayerState;
import io.fairbuzz.protocol.host.QuestionBody;
import io.fairbuzz.protocol.host.RoomSettings;
import io.fairbuzz.protocol.player.ServerMessage;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;

/** Plays one short room after another, each with buzzer questions, judgements, bans and a close, and records what was confirmed. */
final class BackgroundModerator implements AutoCloseable {
    /** The timer starts after the stopwatch, so with a smaller lead the client could pass at the cutoff before it fires. */
    private static final long FIRST_REACTION_MICROS = 180_000;

    private static final long SECOND_REACTION_MICROS = 200_000;

    private final HostClient host;
    private final PlayerClient players = new PlayerClient();
    private final List<String> closedRoomIds = new CopyOnWriteArrayList<>();
    private final Map<String, String> expectedBodies = new HashMap<>();
    private final CompletableFuture<Void> loop;
    private volatile boolean playing = true;

    BackgroundModerator(HostClient host) {
        this.host = host;
        loop = CompletableFuture.runAsync(
                () -> {
                    while (playing) {
                        playRoom();
                    }
                },
                Thread::startVirtualThread);
    }

    void waitForFurtherRooms(int roomCount) throws Exception {
        int expectedCount = closedRoomIds.size() + roomCount;
        Polling.waitUntil(
                () -> closedRoomIds.size() >= expectedCount || loop.isDone(),
                expectedCount + " closed rooms",
                Duration.ofSeconds(90));
        loop.getNow(null);
    }

    /** Stops playing, and compares every node's responses with the confirmed writes. */
    void assertWritesAreStored(int nodeCount) {
        playing = false;
        loop.join();
        expectedBodies.forEach((path, expectedBody) -> {
            for (int nodeIndex = 0; nodeIndex < nodeCount; nodeIndex++) {
                assertThat(host.sendOnce(nodeIndex, "GET", path, null).join().body())
                        .asString(UTF_8)
                        .as("%s on node index %d", path, nodeIndex)
                        .isEqualTo(expectedBody);
            }
        });
        for (String roomId : closedRoomIds) {
            assertThat(host.getRoom(roomId).join().closed()).as(roomId).isTrue();
            assertThat(host.listPlayers(roomId, null, 10).join().players())
                    .filteredOn(player -> player.presence().equals("banned"))
                    .map(PlayerState::playerId)
                    .containsExactly("first");
        }
        System.out.println("Moderated rooms: " + closedRoomIds.size());
    }

    @Override
    public void close() {
        playing = false;
        players.close();
    }

    private void playRoom() {
        String roomId = host.createRoom(RoomSettings.DEFAULT).join();
        seatPlayer(roomId, "first", FIRST_REACTION_MICROS);
        seatPlayer(roomId, "second", SECOND_REACTION_MICROS);
        playQuestion(roomId, 1, "first");
        String successor =
                host.disqualifyPlayer(roomId, 1, "first", "review").join().winner();
        assertThat(host.getOutcome(roomId, 1).join().winner())
                .isEqualTo(successor)
                .isNotEqualTo("first");
        host.banPlayer(roomId, "first", "review").join();
        host.banPlayer(roomId, "third", "review").join();
        host.unbanPlayer(roomId, "third").join();
        playQuestion(roomId, 2, "second");
        host.voidQuestion(roomId, 2, "review").join();
        assertThat(host.getOutcome(roomId, 2).join().voided()).isTrue();
        host.closeRoom(roomId).join();
        for (String route : List.of("1/ruling", "1/outcome", "2/ruling", "2/outcome")) {
            String path = "/v1/rooms/" + roomId + "/questions/" + route;
            byte[] body = host.sendWithRetry("GET", path, null)
                    .join()
                    .requireSuccess()
                    .body();
            expectedBodies.put(path, new String(body, UTF_8));
        }
        closedRoomIds.add(roomId);
    }

    private void playQuestion(String roomId, int question, String expectedWinner) {
        host.openQuestion(roomId, question, QuestionBody.of("Buzz!").withCloseAfter(1, 0))
                .join();
        assertThat(host.awaitRuling(roomId, question).join().winner())
                .as(roomId)
                .isEqualTo(expectedWinner);
    }

    private void seatPlayer(String roomId, String playerId, long reactionMicros) {
        PlayerGrant grant = host.createTokens(roomId, List.of(playerId)).join().getFirst();
        CompletableFuture<Boolean> welcomed = new CompletableFuture<>();
        players.joinRoom(grant.token(), grant.endpoints(), new PlayerListener() {
            @Override
            public void onWelcome(PlayerSession session, ServerMessage.Welcome welcome) {
                welcomed.complete(true);
            }

            @Override
            public void onPrompt(PlayerSession session, ServerMessage.Prompt prompt) {
                players.scheduleAfter(
                        reactionMicros, () -> session.submitAnswer(prompt.question(), reactionMicros, null));
            }
        });
        welcomed.orTimeout(60, SECONDS).join();
    }
}
