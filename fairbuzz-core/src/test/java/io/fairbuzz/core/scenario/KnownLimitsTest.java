package io.fairbuzz.core.scenario;

import static io.fairbuzz.core.scenario.KnownTimingIssuesTest.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** In these cases an honest and a cheating client send the same frames. Each last assertion is expected to fail. */
class KnownLimitsTest {
    final ShardFixture shard = new ShardFixture();
    final TestConnection rival = shard.joinPlayer(shard.gatewayB, "rival");
    final TestConnection player = shard.joinPlayer(shard.gatewayA, "player");

    @Test
    void nativeClientThatDelaysEveryPongIsFlagged() {
        player.pongDelayMillis = 900;
        shard.advanceMillis(120_000);
        shard.openQuestion(1, 5000);
        shard.runAfter(400, () -> rival.sendAnswer(400));
        shard.runAfter(1100, () -> player.sendAnswer(200));
        shard.advanceMillis(1300);

        assertThat(rival.ruling.summary().winner()).isEqualTo("player");
        assertThat(rival.ruling.summary().winnerVerified()).isFalse();
        expectFailure(() -> assertThat(rival.ruling.winner().flags()).isNotEmpty());
    }

    @Test
    void honestWinnerWhoseAnswerIsDelayedBeforeTheNodeIsNotFlagged() {
        shard.advanceMillis(10_000);
        shard.openQuestion(1, 5000);
        shard.runAfter(320, () -> rival.sendAnswer(320));
        shard.runAfter(300 + 200, () -> player.sendAnswer(300));
        shard.advanceMillis(700);

        assertThat(rival.ruling.summary().winner()).isEqualTo("player");
        expectFailure(() -> assertThat(rival.ruling.winner().flags()).isEmpty());
    }

    @Test
    void playerWhoReadsThePromptOnAFasterLinkIsFlagged() {
        TestConnection secondDevice = shard.joinPlayer(shard.gatewayA, "second-token");
        player.pongDelayMillis = 600;
        shard.advanceMillis(120_000);
        shard.openQuestion(1, 5000);
        shard.runAfter(400, () -> rival.sendAnswer(400));
        shard.runAfter(500, () -> secondDevice.sendAnswer(500));
        // The reaction takes 500 ms, and each direction of the player's link 300 ms.
        shard.runAfter(500 + 300, () -> player.sendAnswer(500 - 300));
        shard.advanceMillis(1300);

        assertThat(rival.ruling.summary().winner()).isEqualTo("player");
        assertThat(rival.ruling.summary().winnerVerified()).isFalse();
        expectFailure(() -> assertThat(rival.ruling.winner().flags()).isNotEmpty());
    }

    @Test
    void answerThatIsForgedAfterTheRulingIsNoLateWinner() {
        player.answersControlPings = false;
        shard.openQuestion(1, 600);
        shard.runAfter(300, () -> rival.sendAnswer(300));
        shard.advanceMillis(7000);
        assertThat(player.ruling.summary().winner()).isEqualTo("rival");
        player.sendAnswer(250);
        shard.advanceMillis(1000);

        expectFailure(() -> assertThat(shard.getJudgedRuling(1).lateWinners()).isEmpty());
    }
}
