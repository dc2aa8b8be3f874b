package io.fairbuzz.core.scenario;

import static io.fairbuzz.core.scenario.ShardFixture.ROOM;
import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.archive.RoomClaim;
import io.fairbuzz.core.archive.RoomMetadata;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostReply.Reason;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.host.ListedEvent;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.RoomSettings;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HistoryLossTest {
    private static final String OTHER_ROOM = "r0-aaaaaaaaaaaaaaaa";
    private static final QuestionSettings QUESTION =
            new QuestionSettings("1", 100_000, 100_000, null, null, List.of(), "00");

    private final ShardFixture shard = new ShardFixture();

    @BeforeEach
    void ruleFirstQuestion() {
        assertThat(submitRequest(new HostRequest.OpenQuestion(ROOM, 1, QUESTION)))
                .isEqualTo(new HostReply.Created(false));
    }

    @Test
    void openQuestionIsNeverRuledAndItsRoomIsReadOnly() {
        TestConnection ana = shard.joinPlayer(shard.gatewayA, "ana");
        shard.openQuestion(2, 2_000);
        shard.advanceMillis(200);
        shard.resetHistory();
        shard.advanceMillis(30_000);
        shard.restartFromSnapshot();

        assertThat(ana.frames).endsWith("close UNKNOWN_ROOM");
        assertFailure(shard.runQuery(new HostRequest.GetQuestion(ROOM, 2)), Reason.DATA_MAY_BE_LOST);
        assertFailure(shard.runQuery(new HostRequest.GetAnswer(ROOM, 3, "ana")), Reason.DATA_MAY_BE_LOST);
        assertFailure(submitRequest(new HostRequest.Judge(ROOM, 2, null, "reason")), Reason.DATA_MAY_BE_LOST);
        assertFailure(submitRequest(new HostRequest.OpenQuestion(ROOM, 2, QUESTION)), Reason.READ_ONLY);
        assertFailure(submitRequest(new HostRequest.SetBan(ROOM, "ana", "reason")), Reason.READ_ONLY);
        assertThat(mayLackJudgements(ROOM)).isTrue();

        assertThat(submitRequest(new HostRequest.CloseRoom(ROOM))).isEqualTo(new HostReply.Created(false));
        assertFailure(shard.runQuery(new HostRequest.GetQuestion(ROOM, 2)), Reason.DATA_MAY_BE_LOST);
        assertThat(mayLackJudgements(ROOM)).isTrue();
    }

    @Test
    void repeatedJudgementOfADiscardedQuestionReportsTheLoss() {
        shard.joinPlayer(shard.gatewayA, "ana");
        shard.joinPlayer(shard.gatewayA, "ben");
        shard.openQuestion(2, 20_000);
        HostRequest request = new HostRequest.Judge(ROOM, 2, "ana", "reason");
        assertThat(submitRequest(request)).isInstanceOf(HostReply.Judged.class);
        shard.resetHistory();
        shard.advanceMillis(100);

        assertFailure(submitRequest(request), Reason.DATA_MAY_BE_LOST);
    }

    @Test
    void closedAndNewRoomsAreUnaffected() {
        submitRequest(new HostRequest.CloseRoom(ROOM));
        shard.resetHistory();
        shard.advanceMillis(100);
        assertFailure(shard.runQuery(new HostRequest.GetRoom(OTHER_ROOM)), Reason.DATA_MAY_BE_LOST);
        createOtherRoom();
        shard.restartFromSnapshot();
        submitRequest(new HostRequest.OpenQuestion(OTHER_ROOM, 1, QUESTION));

        for (String roomId : List.of(ROOM, OTHER_ROOM)) {
            assertThat(mayLackJudgements(roomId)).isFalse();
            assertFailure(shard.runQuery(new HostRequest.GetQuestion(roomId, 2)), Reason.QUESTION_NOT_FOUND);
        }
    }

    @Test
    void feedReusesNoPositionAndMarksTheEventsOfInterruptedRooms() {
        shard.resetHistory();
        shard.advanceMillis(100);
        shard.restartFromSnapshot();
        submitRequest(new HostRequest.CloseRoom(ROOM));
        createOtherRoom();
        submitRequest(new HostRequest.CloseRoom(OTHER_ROOM));

        assertThat(readFeed(2)).isEqualTo(new HostReply.CursorNotInBackup(1));
        List<ListedEvent> events = ((HostReply.FeedPage) readFeed(1)).events();
        assertThat(events).extracting(event -> event.item().followsLoss()).containsExactly(true, false);
        assertThat(events.getFirst().position()).isGreaterThan(1L << 32);
    }

    @Test
    void roomWithASuccessorIsNotCreated() {
        shard.resetHistory();
        shard.advanceMillis(100);
        submitRequest(
                new HostRequest.ClaimRoomId(RoomClaim.computeSuccessorKeyHash(OTHER_ROOM), new RoomClaim(ROOM, "00")));

        assertFailure(createOtherRoom(), Reason.DATA_MAY_BE_LOST);
    }

    private HostReply createOtherRoom() {
        return submitRequest(
                new HostRequest.CreateRoom(OTHER_ROOM, new RoomSettings(1_000_000, 3_000_000), RoomMetadata.NONE));
    }

    private HostReply readFeed(long cursor) {
        return shard.runQuery(new HostRequest.GetFeed(cursor, 10, 0, false));
    }

    private boolean mayLackJudgements(String roomId) {
        return ((HostReply.QuestionList) shard.runQuery(new HostRequest.GetQuestion(roomId, 1)))
                .questions()
                .getFirst()
                .judgementsMayBeMissing();
    }

    private HostReply submitRequest(HostRequest request) {
        CompletableFuture<HostReply> reply = shard.submitRequest(request);
        shard.advanceMillis(2_000);
        return reply.getNow(null);
    }

    private static void assertFailure(HostReply reply, Reason expectedReason) {
        assertThat(reply).isEqualTo(new HostReply.Failure(expectedReason));
    }
}
