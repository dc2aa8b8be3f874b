package io.fairbuzz.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LargeGatewayTest {
    final ShardFixture shard = new ShardFixture();

    @Test
    void spreadsPingsOverTheIntervalAfterARuling() {
        var player = shard.joinPlayer(shard.gatewayA, "player");
        var spectators = shard.joinSpectators(shard.gatewayA, 2_000);
        shard.advanceMillis(5_000);
        shard.openQuestion(1, 1_000);
        shard.advanceMillis(700);
        player.sendAnswer(700);
        shard.advanceMillis(100);
        assertThat(spectators).allMatch(spectator -> spectator.ruling != null);
        spectators.forEach(spectator -> spectator.pingCount = 0);

        shard.advanceMillis(400);
        assertThat(spectators).allMatch(spectator -> spectator.pingCount == 0);
        shard.advanceMillis(1_800);
        assertThat(spectators.stream()
                        .filter(spectator -> spectator.pingCount == 1)
                        .count())
                .isBetween(900L, 1_100L);
        shard.advanceMillis(1_850);
        assertThat(spectators).allMatch(spectator -> spectator.pingCount == 1);
    }
}
