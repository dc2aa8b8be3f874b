package io.fairbuzz.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.model.CloseEvidence;
import java.util.Collections;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The clock stops while a player's path may be faulty, and for no longer than that requires. */
class DisturbanceTest {
    final ShardFixture shard = new ShardFixture();
    final TestConnection fastest = shard.joinPlayer(shard.gatewayA, "fastest");
    final TestConnection other = shard.joinPlayer(shard.gatewayB, "other");

    @ParameterizedTest
    @ValueSource(ints = {2000, 12_000, 55_000})
    void roomWaitsWhileNoEndpointHearsAnyClient(int stallMillis) {
        openQuestionAndAnswer();
        fastest.silent = true;
        other.silent = true;
        shard.advanceMillis(stallMillis);

        // In a silence of many, the close comes after one reconnect allowance.
        boolean expectsClose = stallMillis > 8200;
        assertThat(fastest.frames.contains("close IDLE_TIMEOUT")).isEqualTo(expectsClose);
        assertWinOn(expectsClose ? shard.joinPlayer(shard.gatewayA, "fastest") : fastest);
    }

    /** No handshake can finish, although answers and passes still arrive. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lostPlayerIsAwaitedWhileEveryDownlinkIsStalled(boolean sendsPasses) {
        shard.advanceMillis(5000);
        openQuestionAndAnswer();
        fastest.session.onClosed(false);
        other.silent = true;
        for (int elapsedMillis = 0; elapsedMillis < 12_000; elapsedMillis += 500) {
            shard.advanceMillis(500);
            if (sendsPasses) {
                other.session.onPass(1, shard.now, shard.now);
            } else {
                other.sendAnswer(300);
            }
        }

        assertWinOn(shard.joinPlayer(shard.gatewayB, "fastest"));
    }

    @Test
    void roomWaitsWhileNoEndpointHasAnyConnection() {
        openQuestionAndAnswer();
        fastest.session.onClosed(false);
        other.session.onClosed(false);
        shard.advanceMillis(40_000);

        assertWinOn(shard.joinPlayer(shard.gatewayB, "fastest"));
    }

    @ParameterizedTest
    @ValueSource(ints = {2000, 7900})
    void roomWaitsWhileEveryRemainingConnectionIsAwayAndStalled(int stallAtMillis) {
        TestConnection spectator = shard.joinSpectators(shard.gatewayB, 1).getFirst();
        spectator.scriptDelayMillis = 600_000;
        shard.advanceMillis(10_000);
        openQuestionAndAnswer();
        fastest.session.onClosed(false);
        shard.advanceMillis(stallAtMillis);
        other.session.onClosed(true);
        spectator.silent = true;
        shard.advanceMillis(12_000);

        assertWinOn(shard.joinPlayer(shard.gatewayB, "fastest"));
    }

    @Test
    void wallTimeLimitIsReportedAndLeavesNoWinner() {
        openQuestionAndAnswer();
        fastest.session.onClosed(false);
        delayJoins(63_000);
        assertThat(other.frames).endsWith("receipt 300");
        delayJoins(400);

        assertThat(other.ruling.summary().closeReason()).isEqualTo(CloseEvidence.Reason.TIME_LIMIT);
        assertThat(other.ruling.summary().winner()).isNull();
        assertThat(other.ruling.summary().winnerVerified()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"3, 1", "100, 20", "100, 50", "2000, 400"})
    void partialStallStopsTheClockOfTheSilentConnections(int connectionCount, int stalledCount) {
        var spectators = shard.joinSpectators(shard.gatewayA, connectionCount);
        shard.advanceMillis(10_000);
        openQuestionAndAnswer();
        fastest.silent = true;
        Collections.shuffle(spectators, new Random(1));
        spectators.subList(0, stalledCount).forEach(connection -> connection.silent = true);
        shard.advanceMillis(5000);

        assertWinOn(fastest);
    }

    @Test
    void expiryIsWithdrawnWhenTheSilenceProvesToBeShared() {
        var spectators = shard.joinSpectators(shard.gatewayA, 3);
        shard.advanceMillis(5000);
        shard.joinPlayer(shard.gatewayB, "lost").session.onClosed(false);
        fastest.silent = true;
        openQuestionAndAnswer();
        shard.advanceMillis(1400);
        spectators.getFirst().silent = true;
        shard.advanceMillis(1000);
        shard.joinPlayer(shard.gatewayB, "lost").session.onClosed(true);
        shard.advanceMillis(3000);
        assertWinOn(shard.joinPlayer(shard.gatewayB, "fastest"));
    }

    @Test
    void silenceOnASmallNodeIsConfirmedOnlyOnceEverySlowLinkHasBeenCompared() {
        var spectators = shard.joinSpectators(shard.gatewayA, 5);
        spectators.getFirst().pongDelayMillis = 900;
        shard.advanceMillis(7000);
        fastest.silent = true;
        spectators.getFirst().silent = true;
        shard.openQuestion(1, 300);
        other.session.onPass(1, shard.now, shard.now);

        shard.advanceMillis(5000);

        assertWinOn(fastest);
    }

    @Test
    void connectionThatCouldNotBePingedUntilItsDeadlineDoesNotCountAsResponsive() {
        shard.advanceMillis(5000);
        shard.openQuestion(1, 2000);
        other.session.onPass(1, shard.now, shard.now);
        shard.advanceMillis(100);
        fastest.silent = true;
        shard.gatewayA.packetsQueued = true;
        shard.gatewayA.partitioned = true;
        shard.advanceMillis(6000);

        shard.gatewayA.partitioned = false;
        shard.advanceMillis(2000);

        assertWinOn(shard.joinPlayer(shard.gatewayB, "fastest"));
    }

    /** One of these stalls ends just after a ping has become overdue. */
    @ParameterizedTest
    @ValueSource(ints = {1000, 1300, 1600})
    void stallOfANodeRefusesNoAnswerWheneverItEnds(int stallMillis) {
        fastest.pongDelayMillis = 900;
        shard.advanceMillis(10_000);
        shard.openQuestion(1, 10_000);
        long openedAt = shard.now;
        shard.advanceMillis(3000);
        fastest.silent = true;
        for (int pingCount = fastest.pingCount; fastest.pingCount == pingCount; ) {
            shard.advanceMillis(5);
        }
        long reactionMillis = (shard.now - openedAt) / 1000 - 2200;
        shard.advanceMillis(stallMillis);

        fastest.sendAnswer(reactionMillis);
        shard.advanceMillis(200);

        assertThat(fastest.frames).endsWith("receipt " + reactionMillis);
    }

    @Test
    void loneSilentPlayerIsClosedAfterOneReconnectAllowanceAndThenAwaitedForAnother() {
        shard.advanceMillis(5000);
        fastest.silent = true;
        openQuestionAndAnswer();
        shard.advanceMillis(12_300);
        assertThat(fastest.frames).endsWith("close IDLE_TIMEOUT");
        shard.advanceMillis(3600);
        assertThat(other.frames).endsWith("receipt 300");
        shard.advanceMillis(400);

        assertThat(other.frames).endsWith("ruling 1 winner=other RANKED");
    }

    @Test
    void loneFrozenPageThatAnswersControlPingsIsNoDisturbance() {
        shard.advanceMillis(5000);
        fastest.scriptDelayMillis = 600_000;
        openQuestionAndAnswer();
        shard.advanceMillis(2300);

        assertThat(other.frames).endsWith("ruling 1 winner=other RANKED");
    }

    @Test
    void briefPauseCostsNoSeconds() {
        shard.joinSpectators(shard.gatewayA, 1);
        shard.advanceMillis(5000);
        openQuestionAndAnswer();
        shard.now += 50_000;
        shard.advanceMillis(1370);
        assertThat(other.frames).endsWith("ruling 1 winner=other RANKED");
    }

    @Test
    void saturatedGatewayExpiresNobody() {
        openQuestionAndAnswer();
        shard.joinSpectators(shard.gatewayA, 1);
        fastest.silent = true;
        for (int step = 0; step < 300; step++) {
            shard.advanceMillis(100);
            shard.gatewayA.reportDisturbance(100_000);
        }

        assertWinOn(fastest);
    }

    @Test
    void silentConnectionIsAwaitedWhileItsReplacementMayBeQueued() {
        shard.joinSpectators(shard.gatewayA, 1);
        fastest.silent = true;
        openQuestionAndAnswer();
        delayJoins(15_000);

        assertWinOn(shard.joinPlayer(shard.gatewayB, "fastest"));
    }

    @ParameterizedTest
    @CsvSource({"8100, receipt 200", "8300, refusal LATE"})
    void endedConnectionGetsTheReconnectAllowance(int absenceMillis, String expectedReply) {
        shard.advanceMillis(5000);
        openQuestionAndAnswer();
        fastest.session.onClosed(false);
        shard.advanceMillis(absenceMillis);
        var returned = shard.joinPlayer(shard.gatewayB, "fastest");
        returned.sendAnswer(fastest.prompt, 200);
        shard.advanceMillis(100);

        assertThat(returned.frames).contains(expectedReply);
    }

    @Test
    void reloadOnASlowLinkIsAwaitedWhileTheWindowIsOpen() {
        shard.advanceMillis(5000);
        shard.openQuestion(1, 30_000);
        other.session.onPass(1, shard.now, shard.now);
        fastest.session.onClosed(false);
        shard.advanceMillis(9500);

        assertThat(shard.joinPlayer(shard.gatewayA, "fastest", "session-2").frames)
                .containsExactly("welcome", "prompt 1");
    }

    @Test
    void drainingGatewayRefusesAJoinAndTheWaitStartsAgain() {
        openQuestionAndAnswer();
        shard.gatewayA.core.setDraining(true);
        fastest.session.onClosed(false);
        shard.advanceMillis(5000);
        assertThat(shard.joinPlayer(shard.gatewayA, "fastest").frames).containsExactly("close DRAINING");
        shard.advanceMillis(4500);

        assertWinOn(shard.joinPlayer(shard.gatewayB, "fastest"));
    }

    @Test
    void pacedPromptStartsNoTimerAndOnlyNewSeatsAreRefused() {
        shard.gatewayA.promptsHeld = true;
        openQuestionAndAnswer();
        shard.advanceMillis(6000);
        shard.gatewayA.promptsHeld = false;
        shard.advanceMillis(210);

        assertWinOn(fastest);
        assertThat(fastest.ruling.winner().flags()).isEmpty();
        assertThat(fastest.ruling.summary().winnerVerified()).isFalse();
        assertThat(shard.joinPlayer(shard.gatewayA, "unseated").frames).containsExactly("close OVERLOADED");
        assertThat(shard.joinPlayer(shard.gatewayA, "other").frames).startsWith("welcome");
        shard.advanceMillis(21_000);
        assertThat(shard.joinPlayer(shard.gatewayA, "unseated").frames).containsExactly("welcome");
    }

    private void openQuestionAndAnswer() {
        shard.openQuestion(1, 600);
        shard.advanceMillis(300);
        other.sendAnswer(300);
    }

    private void assertWinOn(TestConnection connection) {
        connection.sendAnswer(fastest.prompt, 200);
        shard.advanceMillis(100);
        assertThat(shard.getAnswer(1, "fastest").outcome().rank()).isOne();
    }

    private void delayJoins(int durationMillis) {
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 100) {
            shard.gatewayB.reportDelayedJoins();
            shard.advanceMillis(100);
        }
    }
}
