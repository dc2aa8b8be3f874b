package io.fairbuzz.core.scenario;

import static io.fairbuzz.core.scenario.ShardFixture.ROOM;
import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.host.HostRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RoomCloseRaceTest {
    final ShardFixture shard = new ShardFixture();
    final TestConnection ana = shard.joinPlayer(shard.gatewayA, "ana");

    /** An open question refuses the close. */
    @ParameterizedTest
    @CsvSource({"true, false, ROOM_CLOSED", "false, false, ROOM_CLOSED", "true, true, BANNED", "false, true, REMOVED"})
    void onlyAnEffectiveWriteSetsTheCloseReason(boolean bans, boolean hasOpenQuestion, String expectedReason) {
        if (hasOpenQuestion) {
            shard.openQuestion(1, 10_000);
        }
        shard.advanceMillis(200);
        shard.commitsHeld = true;
        shard.submitRequest(new HostRequest.CloseRoom(ROOM));
        shard.submitRequest(
                bans ? new HostRequest.SetBan(ROOM, "ana", "reason") : new HostRequest.RemovePlayer(ROOM, "ana"));
        shard.commitsHeld = false;
        shard.advanceMillis(200);

        assertThat(ana.frames).endsWith("close " + expectedReason);
    }

    @Test
    void aJudgementThatCommitsWithTheCloseIsAnnounced() {
        shard.openQuestion(1, 1_000);
        shard.advanceMillis(500);
        ana.sendAnswer(300);
        shard.advanceMillis(500);
        shard.commitsHeld = true;
        shard.judgeQuestion("ana");
        shard.submitRequest(new HostRequest.CloseRoom(ROOM));
        shard.commitsHeld = false;
        shard.advanceMillis(200);

        assertThat(ana.frames).endsWith("outcome 1 count=1", "close ROOM_CLOSED");
    }

    @Test
    void aRulingThatCommitsWithTheCloseReachesEverybody() {
        var spectators = shard.joinSpectators(shard.gatewayA, 10);
        shard.openQuestion(1, 1_000);
        shard.advanceMillis(500);
        shard.stepPlayerCount = 1;
        shard.commitsHeld = true;
        ana.sendAnswer(300);
        shard.advanceMillis(50);
        shard.submitRequest(new HostRequest.CloseRoom(ROOM));
        shard.commitsHeld = false;
        shard.advanceMillis(500);

        assertThat(spectators)
                .allSatisfy(spectator ->
                        assertThat(spectator.frames).endsWith("ruling 1 winner=ana NO_ANSWER", "close ROOM_CLOSED"));
    }

    @Test
    void aConnectionThatIsReplayedDuringTheCloseGetsAMissedJudgement() {
        shard.openQuestion(1, 1_000);
        shard.advanceMillis(500);
        ana.sendAnswer(300);
        shard.advanceMillis(500);
        shard.gatewayA.paused = true;
        shard.advanceMillis(5_000);
        shard.judgeQuestion("ana");
        shard.commitsHeld = true;
        shard.submitRequest(new HostRequest.CloseRoom(ROOM));
        shard.gatewayA.paused = false;
        shard.advanceMillis(300);
        shard.commitsHeld = false;
        shard.advanceMillis(1_000);

        assertThat(ana.frames).endsWith("outcome 1 count=1", "close ROOM_CLOSED");
    }

    @Test
    void aReplayedConnectionGetsAMissedRulingBeforeTheClose() {
        TestConnection standby = shard.joinPlayer(shard.gatewayB, "ana");
        var spectators = shard.joinSpectators(shard.gatewayA, 2);
        shard.openQuestion(1, 10_000);
        shard.advanceMillis(100);
        shard.gatewayA.paused = true;
        shard.advanceMillis(5_000);
        standby.sendAnswer(5_000);
        shard.advanceMillis(200);
        shard.judgeQuestion("ana");
        shard.submitRequest(new HostRequest.RemovePlayer(ROOM, "spectator1"));
        shard.submitRequest(new HostRequest.CloseRoom(ROOM));
        shard.advanceMillis(600);
        shard.gatewayA.paused = false;
        shard.advanceMillis(1_300);

        assertThat(standby.ruling).isNotNull();
        assertThat(ana.ruling).isEqualTo(standby.ruling);
        assertThat(ana.frames).endsWith("outcome 1 count=1", "close ROOM_CLOSED");
        assertThat(spectators).map(spectator -> spectator.ruling).containsExactly(standby.ruling, null);
    }

    @Test
    void aReplayedConnectionGetsAMissedJudgementBeforeTheClose() {
        shard.openQuestion(1, 1_000);
        shard.advanceMillis(500);
        ana.sendAnswer(300);
        shard.advanceMillis(500);
        shard.gatewayA.paused = true;
        shard.advanceMillis(5_000);
        shard.judgeQuestion("ana");
        shard.submitRequest(new HostRequest.CloseRoom(ROOM));
        shard.advanceMillis(100);
        shard.gatewayA.paused = false;
        shard.advanceMillis(1_300);

        assertThat(ana.frames).endsWith("outcome 1 count=1", "close ROOM_CLOSED");
    }
}
