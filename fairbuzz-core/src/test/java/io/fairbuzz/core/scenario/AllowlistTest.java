package io.fairbuzz.core.scenario;

import static io.fairbuzz.core.scenario.ShardFixture.ROOM;
import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.host.QuestionId;
import io.fairbuzz.core.model.Allowlist;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.RoomSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AllowlistTest {
    private static final QuestionSettings SETTINGS =
            new QuestionSettings("1", 60_000_000, 0, null, null, List.of("excluded"), "00");

    private final ShardFixture shard = new ShardFixture();

    @Test
    void onlyAListedPlayerIsAwaitedAndWinsAfterAFailoverAndASnapshot() {
        TestConnection listed = shard.joinPlayer(shard.gatewayA, "listed");
        TestConnection unlisted = shard.joinPlayer(shard.gatewayA, "unlisted");
        TestConnection excluded = shard.joinPlayer(shard.gatewayB, "excluded");
        TestConnection silent = shard.joinPlayer(shard.gatewayB, "silent");
        shard.openQuestion(1, allowPlayers("listed", "excluded", "absent"));
        shard.advanceMillis(300);
        shard.failOver();
        shard.advanceMillis(300);
        excluded.sendAnswer(100);
        shard.advanceMillis(300);
        shard.restartFromSnapshot();
        shard.advanceMillis(300);
        unlisted.sendAnswer(200);
        listed.sendAnswer(1_100);
        shard.advanceMillis(500);

        assertThat(listed.frames).endsWith("ruling 1 winner=listed RANKED");
        assertThat(List.of(unlisted, excluded))
                .allSatisfy(player -> assertThat(player.frames)
                        .containsSubsequence("prompt 1", "refusal NOT_ELIGIBLE", "ruling 1 winner=listed REFUSED"));
        assertThat(silent.frames).containsSubsequence("prompt 1", "ruling 1 winner=listed NO_ANSWER");
    }

    @Test
    void anEmptyListAllowsNobody() {
        TestConnection player = shard.joinPlayer(shard.gatewayA, "a");
        shard.openQuestion(1, allowPlayers());
        shard.advanceMillis(100);

        assertThat(player.frames).endsWith("prompt 1", "ruling 1 winner=null NO_ANSWER");
        assertThat(shard.getAnswer(1, "a").eligible()).isFalse();
    }

    @Test
    void aRetryNeedsAnEqualList() {
        List<HostReply> replies = new ArrayList<>();
        for (QuestionSettings settings :
                List.of(allowPlayers("a", "b"), allowPlayers("a", "b"), allowPlayers("ab"), allowPlayers(), SETTINGS)) {
            shard.openQuestion(1, settings).thenAccept(replies::add);
            shard.advanceMillis(200);
        }

        HostReply conflict = new HostReply.Failure(HostReply.Reason.BODY_DIFFERS);
        assertThat(replies)
                .containsExactly(
                        new HostReply.Created(false), new HostReply.Created(true), conflict, conflict, conflict);
    }

    @Test
    void aBulkOpeningInSeveralStepsGivesEachRoomItsList() {
        List<QuestionId> questions = IntStream.range(0, 5)
                .mapToObj(index -> new QuestionId(ROOM + index, 1))
                .toList();
        questions.forEach(id -> shard.submitRequest(new HostRequest.CreateRoom(id.roomId(), new RoomSettings(1, 2))));
        QuestionSettings shared = allowPlayers(
                IntStream.range(0, 10_000).mapToObj(Integer::toString).toArray(String[]::new));
        var reply = shard.submitRequest(new HostRequest.OpenQuestions(
                questions,
                shared,
                Map.of(ROOM + 1, Allowlist.create(List.of(), "00"), ROOM + 4, Allowlist.create(List.of("a"), "00"))));
        shard.advanceMillis(200);

        assertThat(((HostReply.Replies) reply.getNow(null)).replies())
                .hasSize(5)
                .containsOnly(new HostReply.Created(false));
        assertThat(questions)
                .map(id -> (HostReply.QuestionList) shard.runQuery(new HostRequest.GetQuestion(id.roomId(), 1)))
                .map(list -> list.questions().getFirst().body().allowedPlayers().size())
                .containsExactly(10_000, 0, 10_000, 10_000, 1);
    }

    private static QuestionSettings allowPlayers(String... playerIds) {
        return SETTINGS.withAllowlist(Allowlist.create(List.of(playerIds), SETTINGS.bodyHash()));
    }
}
