package io.fairbuzz.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LargeGatewayTest {
    final ShardFixture shard = new ShardFixture();

    /** The prompt has postponed all periodic pings, so only comparison pings can reveal the stall. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void detectsAStallWhileBusyOrPingingNewConnections(boolean busy) {
        var player = shard.joinPlayer(shard.gatewayA, "player");
        var spectators = shard.joinSpectators(shard.gatewayA, 1_400);
        shard.advanceMillis(5_000);
        player.silent = true;
        shard.gatewayA.busy = busy;
        shard.openQuestion(1, 600);
        shard.advanceMillis(800);
        for (int index = 0; index < spectators.size(); index += 4) {
            spectators.get(index).silent = true;
        }

        for (int index = 0; index < 40; index++) {
            if (!busy) {
                shard.joinPlayer(shard.gatewayA, "late-" + index);
            }
            shard.advanceMillis(50);
        }
        player.sendAnswer(400);
        shard.advanceMillis(200);

        assertThat(player.ruling.summary().winner()).isEqualTo("player");
    }

    /** With a fixed limit for each tick, pings stayed postponed until their promise ran out. */
    @Test
    void keepsThePingIntervalOfTenThousandConnections() {
        var spectators = shard.joinSpectators(shard.gatewayA, 10_000);
        shard.advanceMillis(10_000);
        spectators.forEach(spectator -> spectator.pingCount = 0);
        shard.advanceMillis(40_000);

        assertThat(spectators.stream()
                        .mapToInt(spectator -> spectator.pingCount)
                        .sum())
                .isGreaterThan(97_000);
    }

    @ParameterizedTest
    @CsvSource({"3999, 4500", "7999, 8500", "12000, 10500"})
    void pingsAPlayerWithAStandbyLessOften(int neighborCount, int expectedGapMillis) {
        var neighbors = shard.joinSpectators(shard.gatewayA, neighborCount);
        var player = shard.joinPlayer(shard.gatewayA, "player");
        shard.joinStandby(shard.gatewayB, "player");
        shard.advanceMillis(5_000);
        assertThat(player.promisedGapMillis).isEqualTo(expectedGapMillis);
        assertThat(neighbors).allMatch(neighbor -> neighbor.promisedGapMillis == 4_500);

        shard.failOver();
        shard.advanceMillis(20_000);
        assertThat(player.promisedGapMillis).isEqualTo(expectedGapMillis);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoresTheUsualPingIntervalWhenTheStandbyEnds(boolean duringFailover) {
        shard.joinSpectators(shard.gatewayA, 10_000);
        var player = shard.joinPlayer(shard.gatewayA, "player");
        var standby = shard.joinStandby(shard.gatewayB, "player");
        while (player.promisedGapMillis == 4_500) {
            shard.advanceMillis(100);
        }
        if (duringFailover) {
            shard.failOver();
        }
        standby.session.onClosed(false);
        shard.advanceMillis(5_000);

        assertThat(player.promisedGapMillis).isEqualTo(4_500);
    }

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
