package io.fairbuzz.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A connection that falls silent is awaited whatever its neighbors do, until it responds or its client can have joined again. */
class SilentConnectionTest {
    final ShardFixture shard = new ShardFixture();
    final TestConnection fastest = shard.joinPlayer(shard.gatewayA, "fastest");
    final TestConnection other = shard.joinPlayer(shard.gatewayB, "other");
    final List<TestConnection> neighbors = shard.joinSpectators(shard.gatewayA, 5);

    SilentConnectionTest() {
        shard.advanceMillis(10_000);
    }

    @Test
    void firstHandoffThatDelaysBothDirectionsGetsTheMaximumAllowance() {
        fastest.pongDelayMillis = 1800;
        openQuestionAndAnswer();
        shard.advanceMillis(1700);

        assertWinOn(fastest);
        assertThat(shard.getAnswer(1, "fastest").judged().evidence().allowanceMillis())
                .isEqualTo(3000);
    }

    /** A 2.6 s stall of two of six connections, which are never silent at the same time because the fast one is replaced. */
    @Test
    void slowLinkIsAwaitedAfterTheOtherStalledConnectionHasEnded() {
        fastest.pongDelayMillis = 900;
        shard.advanceMillis(60_000);
        fastest.silent = true;
        neighbors.getFirst().silent = true;
        openQuestionAndAnswer();
        neighbors.getFirst().session.onClosed(false);
        shard.advanceMillis(2300 + 900);

        assertWinOn(fastest);
    }

    @Test
    void answerAfterAStallIsNotRefusedForItsDelay() {
        fastest.silent = true;
        openQuestionAndAnswer();
        shard.advanceMillis(3000);
        fastest.silent = false;
        fastest.session.onPong(fastest.pingCount, shard.now, shard.now);
        fastest.session.onDisplayed(1, shard.now, shard.now);
        shard.advanceMillis(300);

        fastest.sendAnswer(290);
        shard.advanceMillis(100);
        assertThat(other.ruling.summary().winner()).isEqualTo("fastest");
    }

    @Test
    void silenceThatEndedBeforeThePromptIsNoDisturbance() {
        fastest.silent = true;
        shard.advanceMillis(2700);
        fastest.silent = false;
        fastest.session.onPong(fastest.pingCount, shard.now, shard.now);
        shard.advanceMillis(20);
        shard.openQuestion(1, 600);
        shard.advanceMillis(150);
        fastest.sendAnswer(150);
        shard.advanceMillis(200);

        assertThat(shard.getAnswer(1, "fastest").judged().evidence().disturbed())
                .isFalse();
    }

    @Test
    void pongThatAStallHeldWithThePromptDoesNotEndTheWait() {
        fastest.silent = true;
        openQuestionAndAnswer();
        shard.advanceMillis(3400);
        fastest.silent = false;
        fastest.session.onPong(fastest.pingCount, shard.now, shard.now);
        shard.advanceMillis(200);

        assertWinOn(fastest);
    }

    /** The client of a stalled uplink gets every ping, so only the close makes it dial. */
    @ParameterizedTest
    @ValueSource(ints = {0, 2000, 5000, 7000})
    void stalledConnectionIsClosedAndItsReplacementAwaited(int openingDelayMillis) {
        fastest.silent = true;
        shard.runAfter(openingDelayMillis, () -> shard.runAfter(300, () -> other.sendAnswer(300)));
        shard.advanceMillis(openingDelayMillis);
        shard.openQuestion(1, 600);
        shard.advanceMillis(8100 - openingDelayMillis);

        assertThat(fastest.frames).endsWith("close IDLE_TIMEOUT");
        TestConnection replacement = shard.joinPlayer(shard.gatewayB, "fastest");
        shard.advanceMillis(200);
        assertWinOn(replacement);
    }

    /** The client of a stalled uplink gets pings until the close, which a stall can hold too. */
    @Test
    void wholeReconnectAllowanceFollowsTheCloseOfASilentConnection() {
        fastest.silent = true;
        openQuestionAndAnswer();
        shard.advanceMillis(3600);
        assertThat(fastest.frames).endsWith("close IDLE_TIMEOUT");
        shard.advanceMillis(7900);
        TestConnection replacement = shard.joinPlayer(shard.gatewayB, "fastest");

        assertThat(other.ruling).isNull();
        assertWinOn(replacement);
    }

    @Test
    void vanishedPlayerHoldsOneQuestionUntilOneReconnectAllowanceAfterTheClose() {
        fastest.silent = true;
        openQuestionAndAnswer();
        shard.advanceMillis(11_900);
        assertThat(other.ruling).isNotNull();

        shard.advanceMillis(4000);
        shard.openQuestion(2, 600);
        other.session.onPass(2, shard.now, shard.now);
        shard.advanceMillis(100);
        assertThat(other.ruling.summary().question()).isEqualTo(2);
    }

    @Test
    void frozenPageIsClosedOnlyOnceItsPathFailsToo() {
        fastest.scriptDelayMillis = 600_000;
        shard.advanceMillis(60_000);
        assertThat(fastest.frames).containsExactly("welcome");

        fastest.silent = true;
        shard.advanceMillis(8000);
        assertThat(fastest.frames).endsWith("close IDLE_TIMEOUT");
    }

    private void openQuestionAndAnswer() {
        shard.openQuestion(1, 600);
        shard.advanceMillis(300);
        other.sendAnswer(300);
    }

    private void assertWinOn(TestConnection connection) {
        connection.sendAnswer(200);
        shard.advanceMillis(100);
        assertThat(other.ruling.summary().winner()).isEqualTo("fastest");
    }
}
