package io.fairbuzz.cli.quiz;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fairbuzz.client.host.FeedConsumer;
import io.fairbuzz.client.player.PlayerClient;
import io.fairbuzz.client.player.PlayerListener;
import io.fairbuzz.client.player.PlayerSession;
import io.fairbuzz.protocol.host.AnswerPage;
import io.fairbuzz.protocol.host.BulkMediaResponse;
import io.fairbuzz.protocol.host.BulkOpenResult;
import io.fairbuzz.protocol.host.OpenedQuestion;
import io.fairbuzz.protocol.host.PlayerAnswer;
import io.fairbuzz.protocol.host.PlayerGrant;
import io.fairbuzz.protocol.host.PlayerState;
import io.fairbuzz.protocol.host.QuestionState;
import io.fairbuzz.protocol.host.RoomMedia;
import io.fairbuzz.protocol.host.RoomPage;
import io.fairbuzz.protocol.host.RoomRequest;
import io.fairbuzz.protocol.host.RoomSettings;
import io.fairbuzz.protocol.host.TokenRequest;
import io.fairbuzz.protocol.player.ServerMessage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Runs a show through the typed methods of the Java host client and player client. */
@Tag("slow")
class JavaClientsIT extends QuizFixture {
    @AutoClose
    private final PlayerClient players = new PlayerClient();

    @Test
    void judgesBansAndDeletes() throws Exception {
        BlockingQueue<String> ana = seatPlayer("ana", TokenRequest.PLAYER, 1000);
        BlockingQueue<String> ben = seatPlayer("b/n é", TokenRequest.PLAYER, 2000);
        BlockingQueue<String> screen = seatPlayer("screen", TokenRequest.SPECTATOR, 0);
        BlockingQueue<String> feed = new LinkedBlockingQueue<>();
        try (var _ = FeedConsumer.startEvents(
                host,
                _ -> null,
                (_, _, page) -> page.events().forEach(event -> feed.add(event.type() + " " + event.winner())))) {
            assertThat(host.openQuestions(List.of(new OpenedQuestion(roomId, 1)), QUESTION)
                            .get())
                    .map(BulkOpenResult::status)
                    .singleElement()
                    .isIn(200, 201);
            expectEvent("ruling ana", List.of(ana, ben, screen, feed));
            assertThat(host.getQuestion(roomId, 1).get().body().prompt()).isEqualTo(QUESTION.prompt());
            assertThat(host.listQuestions(roomId, null, 10).get().questions())
                    .map(QuestionState::question)
                    .containsExactly(1);
            AnswerPage firstPage = host.listAnswers(roomId, 1, null, 1).get();
            assertThat(host.listAnswers(roomId, 1, firstPage.next(), 1).get().answers())
                    .map(PlayerAnswer::playerId)
                    .containsExactly("b/n é");

            assertThat(host.disqualifyPlayer(roomId, 1, "ana", "script").get().sequence())
                    .isOne();
            expectEvent("judgement b/n é", List.of(ana, ben, screen, feed));
            assertThat(host.getOutcome(roomId, 1).get().winner()).isEqualTo("b/n é");
            assertThat(host.getCertificate(roomId, 1)
                            .get()
                            .orElseThrow()
                            .verify(host.getSigningKeys().get())
                            .winner())
                    .isEqualTo("b/n é");
            assertThat(host.voidQuestion(roomId, 1, "wrong key").get().voided()).isTrue();
            expectEvent("judgement null", List.of(ana, ben, screen, feed));

            host.banPlayer(roomId, "b/n é", "abuse").get();
            expectEvent("4001 banned", List.of(ben));
            host.removePlayer(roomId, "ana").get();
            expectEvent("4001 removed", List.of(ana));
            host.unbanPlayer(roomId, "b/n é").get();
            assertThat(host.listPlayers(roomId, null, 10).get().players())
                    .containsExactly(new PlayerState("b/n é", "left", null));

            host.closeRoom(roomId).get();
            expectEvent("4001 room_closed", List.of(screen));
            expectEvent("room_closed null", List.of(feed));
            host.deleteRoom(roomId).get();
            expectEvent("room_deleted null", List.of(feed));
            assertThatThrownBy(() -> host.getRoom(roomId).get()).hasMessageContaining("room_deleted");
        }
    }

    @Test
    void createsOneRoomForAnIdempotencyKeyAndListsIt() throws Exception {
        RoomRequest request =
                RoomRequest.of(RoomSettings.DEFAULT).withName("final").withIdempotencyKey("key");
        assertThat(host.createRoom(request).get())
                .isEqualTo(host.createRoom(request).get());
        List<String> names = new ArrayList<>();
        String after = null;
        do {
            RoomPage page = host.listRooms(after, 1).get();
            page.rooms().forEach(room -> names.add(room.name()));
            after = page.next();
        } while (after != null);
        assertThat(names).containsOnlyOnce("final");
    }

    @Test
    void announcesMediaToManyRoomsAndCountsThePlayersWhoLoadedIt() throws Exception {
        List<String> roomIds = new ArrayList<>(List.of("unknown"));
        Stream.generate(() -> host.createRoom(RoomSettings.DEFAULT))
                .limit(1000)
                .toList()
                .forEach(room -> roomIds.add(room.join()));
        roomIds.add(roomId);
        List<String> urls = Collections.nCopies(16, "https://cdn.example/" + "a".repeat(980));
        assertThat(host.announceMediaToRooms(roomIds, urls).get())
                .map(BulkMediaResponse.Failure::roomId)
                .containsExactly("unknown");
        assertThat(host.getMedia(roomIds.get(1)).get()).isEqualTo(new RoomMedia(1, urls, 0, 0));

        BlockingQueue<String> ana = seatPlayer("ana", TokenRequest.PLAYER, 1000);
        expectEvent("media " + urls, List.of(ana));
        while (host.getMedia(roomId).get().loadedCount() == 0) {
            Thread.sleep(20);
        }
        host.announceMedia(roomId, List.of()).get();
        expectEvent("media []", List.of(ana));
    }

    private static void expectEvent(String expectedEvent, List<BlockingQueue<String>> queues)
            throws InterruptedException {
        for (BlockingQueue<String> queue : queues) {
            assertThat(queue.take()).isEqualTo(expectedEvent);
        }
    }

    /** Returns the events of a player who answers each prompt at once. */
    private BlockingQueue<String> seatPlayer(String playerId, String role, long reactionMicros) throws Exception {
        PlayerGrant grant = host.createTokens(roomId, new TokenRequest(List.of(playerId), 600, role))
                .get()
                .getFirst();
        BlockingQueue<String> events = new LinkedBlockingQueue<>();
        CompletableFuture<ServerMessage.Welcome> firstWelcome = new CompletableFuture<>();
        players.joinRoom(grant.token(), grant.endpoints(), new PlayerListener() {
            @Override
            public void onWelcome(PlayerSession session, ServerMessage.Welcome welcome) {
                firstWelcome.complete(welcome);
            }

            @Override
            public void onMedia(PlayerSession session, ServerMessage.MediaList media) {
                session.reportMediaLoaded(media.revision());
                events.add("media " + media.urls());
            }

            @Override
            public void onPrompt(PlayerSession session, ServerMessage.Prompt prompt) {
                session.submitAnswer(prompt.question(), reactionMicros, null);
            }

            @Override
            public void onRuling(ServerMessage.Ruling ruling) {
                events.add("ruling " + ruling.winner());
            }

            @Override
            public void onOutcome(ServerMessage.JudgedOutcome outcome) {
                events.add("judgement " + outcome.winner());
            }

            @Override
            public void onSessionEnd(int closeCode, String reason) {
                events.add(closeCode + " " + reason);
            }
        });
        assertThat(firstWelcome.get().spectator()).isEqualTo(role.equals(TokenRequest.SPECTATOR));
        return events;
    }
}
