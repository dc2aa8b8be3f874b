package io.fairbuzz.core.scenario;

import static io.fairbuzz.core.scenario.ShardFixture.ROOM;
import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RemovalReplayTest {
    @Test
    void connectionsThatJoinedAfterARemovalSurviveAReplay() {
        ShardFixture shard = new ShardFixture();
        shard.submitRequest(new HostRequest.RemovePlayer(ROOM, "spectator0"));
        shard.submitRequest(new HostRequest.SetBan(ROOM, "ana", "reason"));
        shard.submitRequest(new HostRequest.SetBan(ROOM, "ana", null));
        shard.advanceMillis(200);
        TestConnection ana = shard.joinPlayer(shard.gatewayA, "ana");
        TestConnection spectator = shard.joinSpectators(shard.gatewayA, 1).getFirst();
        shard.gatewayA.paused = true;
        shard.advanceMillis(3_000);
        shard.gatewayA.paused = false;
        shard.advanceMillis(1_300);
        shard.openQuestion(1, 5_000);
        shard.advanceMillis(200);

        assertThat(ana.frames).containsExactly("welcome", "prompt 1");
        assertThat(spectator.frames).containsExactly("welcome", "prompt 1");
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false"})
    void aReplayedConnectionDoesNotUndoARemoval(boolean erases, boolean commitsHeld) {
        ShardFixture shard = new ShardFixture();
        TestConnection ana = shard.joinPlayer(shard.gatewayA, "ana");
        shard.advanceMillis(200);
        shard.gatewayA.paused = true;
        shard.advanceMillis(3_000);
        shard.commitsHeld = commitsHeld;
        shard.submitRequest(
                erases ? new HostRequest.ErasePlayer(ROOM, "ana") : new HostRequest.RemovePlayer(ROOM, "ana"));
        shard.gatewayA.paused = false;
        shard.advanceMillis(300);
        shard.commitsHeld = false;
        shard.advanceMillis(1_000);

        assertThat(ana.frames).endsWith("close REMOVED");
        assertThat(((HostReply.PlayerList) shard.runQuery(new HostRequest.ListPlayers(ROOM, "", 9))).players())
                .isEmpty();
    }
}
