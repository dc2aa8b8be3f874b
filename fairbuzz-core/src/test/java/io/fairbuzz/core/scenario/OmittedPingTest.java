package io.fairbuzz.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OmittedPingTest {
    final ShardFixture shard = new ShardFixture();

    @ParameterizedTest
    @CsvSource({"10, false, true", "1200, false, false", "1200, true, true"})
    void otherNodesConfirmAWaitUnlessTheLargeNodeOfThePrimaryHasClientTraffic(
            int localCount, boolean localSilent, boolean expectsComparison) {
        var localSpectators = shard.joinSpectators(shard.gatewayB, localCount);
        shard.joinSpectators(shard.gatewayA, 10);
        var player = shard.joinPlayer(shard.gatewayA, "player");
        shard.advanceMillis(5_000);
        shard.openQuestion(1, 600);
        shard.advanceMillis(100);
        player.session.onClosed(false);
        shard.advanceMillis(7_000);
        localSpectators.forEach(spectator -> spectator.silent = localSilent);
        shard.advanceMillis(1_000);

        assertThat(shard.gatewayA.silenceMonitor.isComparing(shard.now)).isEqualTo(expectsComparison);
        shard.advanceMillis(400);
        assertThat(localSilent || shard.getJudgedRuling(1) != null).isTrue();
    }

    @Test
    void playersOfOtherEventLoopsLengthenTheIntervalWithAStandby() {
        var player = shard.joinPlayer(shard.gatewayA, "player");
        var playerWithoutStandby = shard.joinPlayer(shard.gatewayA, "other");
        shard.joinStandby(shard.gatewayB, "player");
        shard.gatewayA.silenceMonitor.addConnections(6_998);
        shard.advanceMillis(5_000);

        assertThat(player.promisedGapMillis).isEqualTo(7_500);
        assertThat(playerWithoutStandby.promisedGapMillis).isEqualTo(2_500);
    }

    @ParameterizedTest
    @CsvSource({"false, 1", "true, 0"})
    void slowCommitCausesAPingUnlessTheReplyTimeoutIsLong(boolean longReplyTimeout, int expectedPingCount) {
        var player = shard.joinPlayer(shard.gatewayA, "player");
        player.longReplyTimeout = longReplyTimeout;
        shard.openQuestion(1, 600);
        shard.advanceMillis(300);
        shard.commitsHeld = true;
        player.pingCount = 0;
        player.sendAnswer(250);
        shard.advanceMillis(480);

        assertThat(player.pingCount).isEqualTo(expectedPingCount);
    }
}
