package io.fairbuzz.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.model.WaitProgress;
import org.junit.jupiter.api.Test;

/** Players and spectators learn what a question waits for, but only after its cutoff. */
class ProgressTest {
    final ShardFixture shard = new ShardFixture();
    final TestConnection lost = shard.joinPlayer(shard.gatewayA, "lost");
    final TestConnection player = shard.joinPlayer(shard.gatewayB, "player");
    final TestConnection standby = shard.joinStandby(shard.gatewayA, "player");
    final TestConnection spectator = shard.joinSpectators(shard.gatewayA, 1).getFirst();

    @Test
    void progressFollowsTheCutoffAndPredictsTheRuling() {
        loseOnePlayer();
        shard.advanceMillis(790);
        assertThat(player.progress).isEmpty();
        shard.advanceMillis(20);

        WaitProgress progress = player.progress.getFirst();
        assertThat(progress.respondedCount()).isOne();
        assertThat(progress.playerCount()).isEqualTo(2);
        assertThat(spectator.progress).containsExactly(progress);
        assertThat(standby.progress).isEmpty();
        shard.advanceMillis(progress.remainingMicros() / 1000 - 50);
        assertThat(player.ruling).isNull();
        shard.advanceMillis(200);
        assertThat(player.ruling).isNotNull();
        assertThat(player.progress).hasSize(6);
    }

    @Test
    void progressDuringAPresumedFaultCountsDownToItsLimit() {
        shard.advanceMillis(5000);
        shard.openQuestion(1, 600);
        player.session.onPass(1, shard.now, shard.now);
        shard.gatewayA.paused = true;
        shard.peerUnresponsive = true;
        shard.advanceMillis(5000);
        long remainingMillis = player.progress.getLast().remainingMicros() / 1000;
        shard.advanceMillis(remainingMillis - 1100);
        assertThat(player.ruling).isNull();
        shard.advanceMillis(1200);

        assertThat(player.ruling).isNotNull();
    }

    @Test
    void progressSlowsToOneInFiveSecondsAsAWaitGrows() {
        shard.advanceMillis(5000);
        shard.openQuestion(1, 600);
        player.session.onPass(1, shard.now, shard.now);
        shard.gatewayA.paused = true;
        shard.peerUnresponsive = true;
        shard.advanceMillis(4500);
        assertThat(player.progress).hasSize(4);
        shard.advanceMillis(12_500);
        player.progress.clear();

        shard.advanceMillis(20_000);

        assertThat(player.progress).hasSize(4);
    }

    @Test
    void noProgressIsSentWhileSomeNodeCannotReadIt() {
        shard.protocolVersion = 4;
        loseOnePlayer();
        shard.advanceMillis(5000);

        assertThat(player.progress).isEmpty();
    }

    private void loseOnePlayer() {
        shard.advanceMillis(5000);
        shard.openQuestion(1, 600);
        shard.advanceMillis(300);
        player.sendAnswer(300);
        lost.session.onClosed(false);
    }
}
