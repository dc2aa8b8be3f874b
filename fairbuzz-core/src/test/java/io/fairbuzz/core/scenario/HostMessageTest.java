package io.fairbuzz.core.scenario;

import static io.fairbuzz.core.scenario.ShardFixture.ROOM;
import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.host.HostRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

class HostMessageTest {
    private final ShardFixture shard = new ShardFixture();
    private final TestConnection ana = shard.joinPlayer(shard.gatewayA, "ana");

    @Test
    void reachesPlayersAndSpectatorsOnlyAfterTheCommit() {
        var spectator = shard.joinSpectators(shard.gatewayB, 1).getFirst();
        shard.commitsHeld = true;
        sendMessage("1");
        assertThat(ana.frames).containsExactly("welcome");

        shard.commitsHeld = false;
        shard.advanceMillis(50);
        assertThat(ana.frames).containsExactly("welcome", "message 1 1").isEqualTo(spectator.frames);
    }

    @Test
    void laterJoinGetsOnlyTheLatestAndNoConnectionGetsOneTwice() {
        sendMessage("1");
        sendMessage("2");
        sendMessage("2");
        shard.restartFromSnapshot();
        shard.advanceMillis(3000);
        var bo = shard.joinPlayer(shard.gatewayB, "bo");
        shard.advanceMillis(100);

        assertThat(ana.frames).containsExactly("welcome", "message 1 1", "message 2 2");
        assertThat(bo.frames).containsExactly("welcome", "message 2 2");
    }

    @Test
    void clearingReachesAConnectionWhoseStreamWasCut() {
        sendMessage("1");
        shard.gatewayA.partitioned = true;
        sendMessage("null");
        shard.failOver();
        shard.gatewayA.partitioned = false;
        shard.advanceMillis(3000);

        assertThat(ana.frames).containsExactly("welcome", "message 1 1", "message 2 null");
    }

    private void sendMessage(String json) {
        shard.submitRequest(new HostRequest.SendMessage(List.of(ROOM), json));
        shard.advanceMillis(50);
    }
}
