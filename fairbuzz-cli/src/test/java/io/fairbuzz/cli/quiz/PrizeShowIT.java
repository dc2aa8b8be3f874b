package io.fairbuzz.cli.quiz;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.fasterxml.jackson.databind.JsonNode;
import io.fairbuzz.protocol.host.BulkOpenResult;
import io.fairbuzz.protocol.host.FeedEntry;
import io.fairbuzz.protocol.host.FeedEvent;
import io.fairbuzz.protocol.host.Judgement;
import io.fairbuzz.protocol.host.OpenedQuestion;
import io.fairbuzz.protocol.host.PlayerAnswer;
import io.fairbuzz.protocol.host.PlayerGrant;
import io.fairbuzz.protocol.host.PlayerState;
import io.fairbuzz.protocol.host.QuestionBody;
import io.fairbuzz.protocol.host.QuestionState;
import io.fairbuzz.protocol.host.RoomPage;
import io.fairbuzz.protocol.host.RoomRequest;
import io.fairbuzz.protocol.host.RoomSettings;
import io.fairbuzz.protocol.host.RoomSummary;
import io.fairbuzz.protocol.host.Ruling;
import io.fairbuzz.protocol.host.TokenRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Judging, bans, spectators, lists and closing, on real nodes. */
class PrizeShowIT extends QuizFixture {
    private static final QuestionBody QUIZ = QUESTION.withCorrectChoices(List.of("right"));

    @Test
    void judgementsSurviveAKilledPrimaryAndLeaveTheRulingUnchanged() throws Exception {
        var wrong = joinRoom("wrong", 0);
        var cheat = joinRoom("cheat", 0);
        var honest = joinRoom("honest", 1);
        host.openQuestion(roomId, 1, QUIZ).get();
        wrong.sendAnswer(1, 1_000, "other");
        cheat.sendAnswer(1, 2_000, "right");
        honest.sendAnswer(1, 3_000, "right");
        Ruling ruling = awaitRuling(1);
        JsonNode frame = wrong.awaitFrame("ruling", 1);
        assertThat(frame.get("you"))
                .hasToString(
                        "{\"status\":\"ranked\",\"rank\":1,\"reaction_us\":1000,\"choice\":\"other\",\"correct\":false}");
        assertThat(frame.get("top").findValuesAsText("correct")).containsExactly("false", "true", "true");
        assertThat(frame.at("/winner_entry/player_id").asText()).isEqualTo("cheat");

        Judgement judgement =
                host.disqualifyPlayer(roomId, 1, "cheat", "script").get();
        assertThat(judgement.winner()).isEqualTo("honest");
        assertThat(honest.awaitFrame("outcome", 1).get("disqualified")).hasToString("[\"cheat\"]");
        host.banPlayer(roomId, "cheat", "script").get();
        assertThat(cheat.closeReason.get()).isEqualTo("banned");
        assertThat(cheat.closeCode.get()).isEqualTo(4001);

        String primary = host.getRoom(roomId).get().primary();
        cluster.killNode(primary);
        assertThat(host.disqualifyPlayer(roomId, 1, "cheat", "another reason").get())
                .isEqualTo(judgement);
        assertThat(host.voidQuestion(roomId, 1, "wrong key").get().sequence()).isEqualTo(2);
        cluster.restartNode(primary);
        cluster.waitUntilReady(primary);

        assertThat(awaitRuling(1)).isEqualTo(ruling);
        assertThat(connectPlayer(createGrant("cheat", 600, null), 0, "new")
                        .closeReason
                        .get())
                .isEqualTo("banned");
        host.closeRoom(roomId).get();
        assertThat(honest.closeReason.get()).isEqualTo("room_closed");
        assertProblem(host.disqualifyPlayer(roomId, 1, "honest", "too late"), "room_closed");
        assertProblem(host.openQuestion(roomId, 2, QUIZ), "room_closed");
        assertThat(host.readFeedEvents(getPartition(), null, 0, 100).get().events())
                .filteredOn(event -> event.roomId().equals(roomId))
                .extracting(FeedEvent::type, FeedEvent::previousWinner, FeedEvent::winner)
                .containsExactly(
                        tuple("ruling", null, "cheat"),
                        tuple("judgement", "cheat", "honest"),
                        tuple("judgement", "honest", null),
                        tuple("room_closed", null, null));
        assertThat(host.readFeed(getPartition(), null, 0, 100).get().rulings())
                .filteredOn(entry -> entry.roomId().equals(roomId))
                .extracting(FeedEntry::winner, FeedEntry::closeReason)
                .containsExactly(tuple("cheat", "all_responded"));
    }

    @Test
    void voidingAnOpenQuestionRulesItWithoutAWinner() throws Exception {
        var fast = joinRoom("fast", 0);
        joinRoom("silent", 1);
        host.openQuestion(roomId, 1, QUIZ).get();
        fast.sendAnswer(1, 1_000, "right");
        fast.awaitFrame("receipt", 1);
        QuestionState open = host.getQuestion(roomId, 1).get();
        assertThat(open).isEqualTo(new QuestionState(roomId, 1, true, QUIZ, 1, 1, open.ageMs(), null));
        assertThat(open.ageMs()).isNotNegative();
        assertProblem(host.deleteRoom(roomId), "question_open");

        Judgement judgement = host.voidQuestion(roomId, 1, "broken image").get();
        assertThat(host.openQuestion(roomId, 2, QUIZ).get()).isTrue();
        assertThat(awaitRuling(1))
                .extracting(Ruling::digest, Ruling::winner, Ruling::closeReason)
                .containsExactly(judgement.digest(), null, "voided");
        assertThat(fast.awaitFrame("outcome", 1).get("voided").asBoolean()).isTrue();
        assertThat(host.listAnswers(roomId, 1, null, 10).get().answers())
                .extracting(PlayerAnswer::playerId, PlayerAnswer::status)
                .containsExactly(tuple("fast", "unranked"), tuple("silent", "no_answer"));
    }

    @Test
    void neitherSpectatorsNorRemovedPlayersAreAwaited() throws Exception {
        PlayerGrant screenGrant = createGrant("screen", 600, TokenRequest.SPECTATOR);
        var screens = List.of(connectPlayer(screenGrant, 0, "left"), connectPlayer(screenGrant, 1, "right"));
        for (var screen : screens) {
            assertThat(screen.awaitFrame("welcome", 0).get("role").asText()).isEqualTo("spectator");
        }
        var player = joinRoom("player", 0);
        var removed = joinRoom("removed", 1);
        createGrant("absent", 600, null);
        host.openQuestion(roomId, 1, QUIZ).get();
        player.sendAnswer(1, 1_000, "right");
        host.removePlayer(roomId, "removed").get();

        assertThat(removed.closeReason.get()).isEqualTo("removed");
        for (var screen : screens) {
            assertThat(screen.awaitFrame("ruling", 1).get("winner").asText()).isEqualTo("player");
        }
        assertThat(host.listPlayers(roomId, null, 10).get().players())
                .containsExactly(
                        new PlayerState("absent", "invited", null), new PlayerState("player", "present", null));
    }

    @Test
    void aReloadedClientGetsItsQuestionAndChoiceBack() throws Exception {
        var player = joinRoom("player", 0);
        var late = joinRoom("late", 0);
        host.openQuestion(roomId, 1, QUIZ).get();
        player.sendAnswer(1, 1_000, "other");
        player.awaitFrame("receipt", 1);
        assertThat(joinRoom("player", 1, "reloaded")
                        .awaitFrame("recap", 1)
                        .get("choice")
                        .asText())
                .isEqualTo("other");

        host.voidQuestion(roomId, 1, "wrong key").get();
        late.sendAnswer(1, 1_000, "right");
        late.awaitFrame("refusal", 1);
        var reloaded = joinRoom("late", 1, "reloaded");
        assertThat(reloaded.awaitFrame("outcome", 1).get("voided").asBoolean()).isTrue();
        assertThat(reloaded.awaitFrame("recap", 1))
                .hasToString(
                        "{\"type\":\"recap\",\"question\":1,\"prompt\":\"?\",\"answer_window_ms\":120000,\"choice\":\"right\",\"late\":true}");
        assertThat(joinRoom("late", 2, "reloaded").awaitFrame("recap", 1))
                .as("a parallel connection of the reloaded page, whose ruling can arrive first")
                .isEqualTo(reloaded.awaitFrame("recap", 1));
    }

    @Test
    void anExpiredTokenLastsUntilTheRulingOfTheOpenQuestion() throws Exception {
        PlayerGrant grant = createGrant("player", 3, null);
        long expiredAt = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(3_100);
        var first = connectPlayer(grant, 0, "session");
        first.awaitFrame("welcome", 0);
        host.openQuestion(roomId, 1, QUIZ).get();
        TimeUnit.NANOSECONDS.sleep(expiredAt - System.nanoTime());
        var second = connectPlayer(grant, 1, "session");
        second.awaitFrame("welcome", 0);
        assertThat(first.closeCode).isNotDone();
        second.sendAnswer(1, 1_000, "right");

        for (var connection : List.of(first, second)) {
            assertThat(connection.awaitFrame("ruling", 1).get("winner").asText())
                    .isEqualTo("player");
            assertThat(connection.closeCode.get()).isEqualTo(4002);
        }
        var third = connectPlayer(grant, 0, "session");
        assertThat(third.closeReason.get()).isEqualTo("token_expired");
        assertThat(third.closeCode.get()).isEqualTo(4001);
        assertThat(host.getRoom(roomId).get().playerCount()).isEqualTo(1);
    }

    @Test
    void createsListsAndOpensManyRooms() throws Exception {
        List<OpenedQuestion> openings = new ArrayList<>();
        for (int index = 0; index < 7; index++) {
            RoomRequest request =
                    RoomRequest.of(RoomSettings.DEFAULT).withName("heat").withIdempotencyKey("heat-" + index);
            var concurrent = host.createRoom(request);
            assertThat(host.createRoom(request).get()).isEqualTo(concurrent.get());
            assertProblem(host.createRoom(request.withName("final")), "body_differs");
            openings.add(new OpenedQuestion(concurrent.get(), index == 0 ? 2 : 1));
        }
        host.deleteRoom(openings.get(1).roomId()).get();
        host.openQuestion(openings.get(2).roomId(), 1, QUIZ).get();

        List<RoomSummary> listed = new ArrayList<>();
        String cursor = null;
        do {
            RoomPage page = host.listRooms(cursor, 2).get();
            listed.addAll(page.rooms());
            cursor = page.next();
        } while (cursor != null);
        assertThat(listed)
                .filteredOn(room -> "heat".equals(room.name()))
                .doesNotHaveDuplicates()
                .hasSize(6);

        openings.add(new OpenedQuestion("malformed", 1));
        assertThat(host.openQuestions(openings, QUIZ).get())
                .extracting(BulkOpenResult::status)
                .containsExactly(409, 410, 200, 201, 201, 201, 201, 404);
    }
}
