package io.fairbuzz.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A close that a proxy or a network change may have caused is not taken for the end of the player's session. */
class CloseCauseTest {
    final ShardFixture shard = new ShardFixture();
    final TestConnection fastest = shard.joinPlayer(shard.gatewayA, "fastest");
    final TestConnection other = shard.joinPlayer(shard.gatewayB, "other");

    CloseCauseTest() {
        shard.advanceMillis(5000);
    }

    @Test
    void goingAwayIsAwaitedForOneJoin() {
        fastest.session.onGoingAway();
        openQuestionAndAnswer();
        shard.advanceMillis(4200);
        assertThat(other.ruling).isNull();
        shard.advanceMillis(200);
        assertThat(other.ruling).isNotNull();
    }

    @Test
    void goingAwayOfManyIsAMassDisconnect() {
        TestConnection neighbor = shard.joinPlayer(shard.gatewayA, "neighbor");
        fastest.session.onGoingAway();
        neighbor.session.onGoingAway();
        openQuestionAndAnswer();
        shard.advanceMillis(15_000);

        assertWinAfterRejoin();
    }

    @Test
    void closeAfterAMoveWithoutANewerConnectionGetsTheReconnectAllowance() {
        fastest.session.onPlannedClose(true);
        openQuestionAndAnswer();
        shard.advanceMillis(7500);

        assertWinAfterRejoin();
    }

    private void openQuestionAndAnswer() {
        shard.openQuestion(1, 600);
        shard.advanceMillis(300);
        other.sendAnswer(300);
    }

    private void assertWinAfterRejoin() {
        TestConnection replacement = shard.joinPlayer(shard.gatewayB, "fastest");
        shard.advanceMillis(200);
        replacement.sendAnswer(200);
        shard.advanceMillis(100);
        assertThat(replacement.frames).contains("receipt 200");
    }
}
