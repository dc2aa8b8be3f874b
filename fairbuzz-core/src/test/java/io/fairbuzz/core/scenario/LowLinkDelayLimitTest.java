package io.fairbuzz.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.model.RoomSettings;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A room whose {@code max_link_delay_ms} of 1 s is shorter than the interval of the periodic pings. */
class LowLinkDelayLimitTest {
    @ParameterizedTest
    @ValueSource(ints = {300, 600, 900, 1200, 1500, 1800, 2100, 2400})
    void stallBetweenTwoPeriodicPingsRefusesNoAnswer(int reactionMillis) {
        var shard = new ShardFixture(new RoomSettings(700_000, 1_000_000));
        var stalled = shard.joinPlayer(shard.gatewayA, "stalled");
        var other = shard.joinPlayer(shard.gatewayA, "other");
        stalled.pongDelayMillis = 600;
        shard.advanceMillis(10_000);
        shard.openQuestion(1, 5000);
        shard.advanceMillis(reactionMillis);
        other.sendAnswer(reactionMillis - 100);

        // The stall holds the answer, and the pong of each later ping.
        stalled.silent = true;
        shard.advanceMillis(1335);
        stalled.sendAnswer(reactionMillis);
        shard.advanceMillis(200);

        assertThat(stalled.frames).contains("receipt " + reactionMillis);
    }
}
