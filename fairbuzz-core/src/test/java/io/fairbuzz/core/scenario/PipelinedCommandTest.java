package io.fairbuzz.core.scenario;

import static io.fairbuzz.core.scenario.ShardFixture.ROOM;
import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.archive.RoomMetadata;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.host.ListedPlayer;
import io.fairbuzz.core.log.LogEntry;
import io.fairbuzz.core.log.LogRecord;
import io.fairbuzz.core.model.RoomSettings;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Host commands whose records are interleaved with other uncommitted ones, or with a fault. */
class PipelinedCommandTest {
    private static final String EXPIRING_ROOM = "expiring";
    private static final HostReply DONE = new HostReply.Created(false);

    private final ShardFixture shard = new ShardFixture();

    @ParameterizedTest
    @ValueSource(ints = {15, 25})
    void aWholeRetentionPeriodFollowsACloseAfterAStall(int idleSeconds) {
        createExpiringRoom();
        shard.advanceMillis(11_000);
        shard.submitRequest(new HostRequest.ReserveTokens(EXPIRING_ROOM, 1, List.of("ana")));
        shard.advanceMillis(idleSeconds * 1000L);
        shard.commitsHeld = true;
        shard.advanceMillis(60_000);
        shard.commitsHeld = false;
        while (shard.runQuery(new HostRequest.GetRoom(EXPIRING_ROOM)) instanceof HostReply.RoomState room
                && !room.closed()) {
            shard.advanceMillis(100);
        }

        shard.advanceMillis(19_900);
        assertThat(shard.runQuery(new HostRequest.GetRoom(EXPIRING_ROOM))).isInstanceOf(HostReply.RoomState.class);
        shard.advanceMillis(21_000);
        assertThat(shard.runQuery(new HostRequest.GetRoom(EXPIRING_ROOM)))
                .isEqualTo(new HostReply.Failure(HostReply.Reason.ROOM_DELETED));
    }

    @Test
    void aChangeBehindTheExpiringTickKeepsTheRoomOpen() {
        createExpiringRoom();
        shard.advanceMillis(28_000);
        shard.commitsHeld = true;
        shard.advanceMillis(3_000);
        var reply = shard.submitRequest(new HostRequest.ReserveTokens(EXPIRING_ROOM, 1, List.of("ana")));
        releaseCommits();

        assertThat(reply.getNow(null)).isInstanceOf(HostReply.TokensReserved.class);
        assertThat(((HostReply.RoomState) shard.runQuery(new HostRequest.GetRoom(EXPIRING_ROOM))).closed())
                .isFalse();
    }

    @Test
    void aNewPrimaryRulesAVoidedQuestion() {
        shard.joinPlayer(shard.gatewayA, "ana");
        shard.openQuestion(1, 60_000);
        shard.advanceMillis(300);
        shard.commitsHeld = true;
        shard.submitRequest(new HostRequest.Judge(ROOM, 1, null, "reason")).thenRun(() -> shard.commitsHeld = true);
        releaseCommits();

        shard.failOver();
        shard.advanceMillis(200);

        assertThat(shard.runQuery(new HostRequest.GetRuling(ROOM, 1, 0, 1, 0)))
                .isInstanceOf(HostReply.RulingPage.class);
        assertThat(shard.getJudgedRuling(1).outcome().voided()).isTrue();
    }

    @Test
    void aJoinBehindARemovalIsConnectedAndListed() {
        shard.commitsHeld = true;
        var reply = shard.submitRequest(new HostRequest.RemovePlayer(ROOM, "ana"));
        TestConnection ana = shard.joinPlayer(shard.gatewayA, "ana");
        shard.advanceMillis(100);
        releaseCommits();

        assertThat(reply).isCompletedWithValue(DONE);
        assertThat(ana.frames).containsExactly("welcome");
        assertThat(listPlayers()).hasSize(1);
    }

    @Test
    void anErasureThatAnOpeningPrecedesHasNoEffect() {
        TestConnection ana = shard.joinPlayer(shard.gatewayA, "ana");
        shard.advanceMillis(200);
        shard.commitsHeld = true;
        var reply = shard.submitRequest(new HostRequest.ErasePlayer(ROOM, "ana"));
        shard.openQuestion(1, 60_000);
        releaseCommits();

        assertThat(reply).isCompletedWithValue(new HostReply.Failure(HostReply.Reason.QUESTION_OPEN));
        assertThat(ana.frames).containsExactly("welcome", "prompt 1");
        assertThat(listPlayers()).hasSize(1);
    }

    @Test
    void aWriteBehindADeletionLeavesNothingInTheLog() {
        List<LogRecord> records = new ArrayList<>();
        shard.submitRequest(new HostRequest.CloseRoom(ROOM));
        shard.commitListener = entry -> {
            records.addAll(LogEntry.decode(entry).records());
            shard.commitsHeld = records.size() == 1;
        };
        shard.submitRequest(new HostRequest.DeleteRoom(ROOM));
        var reply = shard.submitRequest(new HostRequest.SetBan(ROOM, "ana", "personal data"));
        releaseCommits();

        assertThat(reply).isCompletedWithValue(new HostReply.Failure(HostReply.Reason.ROOM_DELETED));
        assertThat(records).noneMatch(LogRecord.SetBan.class::isInstance);
    }

    @Test
    void aRepeatedOpeningDoesNotLogItsBody() {
        shard.openQuestion(1, 600);
        shard.advanceMillis(2000);
        List<LogRecord> records = new ArrayList<>();
        shard.commitListener = entry -> records.addAll(LogEntry.decode(entry).records());

        var reply = shard.openQuestion(1, 600);
        shard.advanceMillis(200);

        assertThat(reply).isCompletedWithValue(new HostReply.Created(true));
        assertThat(records).isNotEmpty().noneMatch(LogRecord.OpenQuestion.class::isInstance);
    }

    private void createExpiringRoom() {
        shard.submitRequest(
                new HostRequest.CreateRoom(EXPIRING_ROOM, new RoomSettings(1, 2), new RoomMetadata(null, 20)));
    }

    private void releaseCommits() {
        shard.commitsHeld = false;
        shard.advanceMillis(300);
    }

    private List<ListedPlayer> listPlayers() {
        return ((HostReply.PlayerList) shard.runQuery(new HostRequest.ListPlayers(ROOM, "", 9))).players();
    }
}
