package io.fairbuzz.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** An outage is subtracted from a player's delay, but the rest of the question's age still counts. */
class LostTimeTest {
    enum Outage {
        PRIMARY_PAUSE,
        SLOW_COMMIT,
        OVERLOAD,
        FAILOVER,
        OTHER_GATEWAY_LOST,
        OWN_GATEWAY_LOST
    }

    final ShardFixture shard = new ShardFixture();
    final TestConnection player = shard.joinPlayer(shard.gatewayA, "player");
    final TestConnection other = shard.joinPlayer(shard.gatewayB, "other");

    @ParameterizedTest
    @EnumSource
    void rejoinAfterABriefOutageDoesNotResetTheLowerBound(Outage outage) {
        shard.openQuestion(1, 30_000);
        shard.advanceMillis(outage == Outage.OWN_GATEWAY_LOST ? 12_000 : 5000);
        switch (outage) {
            case PRIMARY_PAUSE -> shard.now += 300_000;
            case SLOW_COMMIT -> {
                shard.commitsHeld = true;
                other.sendAnswer(4900);
            }
            case OVERLOAD -> shard.gatewayB.core.reportOverload();
            case FAILOVER -> shard.failOver();
            case OTHER_GATEWAY_LOST -> shard.gatewayB.paused = true;
            case OWN_GATEWAY_LOST -> shard.gatewayA.paused = true;
        }
        shard.advanceMillis(1600);
        shard.commitsHeld = false;

        var rejoined =
                shard.joinPlayer(outage == Outage.OTHER_GATEWAY_LOST ? shard.gatewayA : shard.gatewayB, "player");
        rejoined.sendAnswer(200);
        shard.advanceMillis(100);

        assertThat(rejoined.frames).contains("refusal EXCESSIVE_DELAY");
    }

    @Test
    void repeatedJoinsDoNotCollectTheirLatency() {
        shard.openQuestion(1, 30_000);
        for (int attempt = 0; attempt < 100; attempt++) {
            shard.gatewayB.paused = true;
            var dropped = shard.joinPlayer(shard.gatewayB, "player");
            shard.advanceMillis(30);
            shard.gatewayB.paused = false;
            shard.advanceMillis(5);
            dropped.session.onClosed(false);
        }

        var rejoined = shard.joinPlayer(shard.gatewayB, "player");
        rejoined.sendAnswer(200);
        shard.advanceMillis(100);

        assertThat(rejoined.frames).endsWith("refusal EXCESSIVE_DELAY");
    }

    @Test
    void secondConnectionDoesNotResetTheLowerBoundAtAFailover() {
        shard.joinPlayer(shard.gatewayB, "player");
        shard.openQuestion(1, 30_000);
        shard.advanceMillis(10_000);
        shard.failOver();
        shard.advanceMillis(500);

        var rejoined = shard.joinPlayer(shard.gatewayB, "player");
        rejoined.sendAnswer(200);
        shard.advanceMillis(100);

        assertThat(rejoined.frames).endsWith("refusal EXCESSIVE_DELAY");
    }

    @Test
    void silentConnectionIsAwaitedWhileItsReplacementMayBeQueued() {
        player.silent = true;
        shard.openQuestion(1, 600);
        overloadGateway(15_000);

        var rejoined = shard.joinPlayer(shard.gatewayB, "player");
        shard.advanceMillis(200);
        rejoined.sendAnswer(200);
        other.session.onPass(1, shard.now, shard.now);
        shard.advanceMillis(100);

        assertThat(rejoined.frames).endsWith("receipt 200", "ruling 1 winner=player RANKED");
    }

    @Test
    void lastingOverloadDelaysARulingByAtMostAMinute() {
        player.session.onClosed(false);
        shard.openQuestion(1, 600);
        other.session.onPass(1, shard.now, shard.now);

        overloadGateway(59_000);
        assertThat(other.frames).endsWith("prompt 1");
        overloadGateway(1_100);
        assertThat(other.frames).endsWith("ruling 1 winner=null NO_ANSWER");
    }

    @ParameterizedTest
    @CsvSource({"4500, receipt 200", "14000, refusal LATE"})
    void gatewaySaturationIsExcusedForUpToTenSeconds(int durationMillis, String expectedReply) {
        shard.openQuestion(1, 600);
        other.session.onPass(1, shard.now, shard.now);
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 100) {
            shard.advanceMillis(100);
            shard.gatewayA.core.creditSaturation(100_000);
        }
        player.sendAnswer(200);
        shard.advanceMillis(100);
        assertThat(player.frames).contains(expectedReply);
    }

    @Test
    void overloadDoesNotRestartTheWaitForAPlayerWhoIsAway() {
        player.silent = true;
        shard.advanceMillis(15_000);
        shard.openQuestion(1, 600);
        for (int step = 0; step < 25; step++) {
            overloadGateway(100);
            shard.gatewayB.core.creditSaturation(100_000);
        }
        other.sendAnswer(200);
        overloadGateway(100);
        assertThat(other.frames).endsWith("ruling 1 winner=other RANKED");
    }

    @Test
    void outagesDoNotExtendTheGraceOfAConnectedPlayer() {
        shard.joinPlayer(shard.gatewayB, "player");
        shard.openQuestion(1, 600);
        other.session.onPass(1, shard.now, shard.now);
        shard.failOver();

        overloadGateway(6600);

        assertThat(other.frames).endsWith("ruling 1 winner=null NO_ANSWER");
    }

    private void overloadGateway(int durationMillis) {
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 100) {
            shard.gatewayB.core.reportOverload();
            shard.advanceMillis(100);
        }
    }
}
