package io.fairbuzz.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A lost player is awaited while the service may be blocking their join, and no longer. */
class BlockedJoinTest {
    final ShardFixture shard = new ShardFixture();
    final TestConnection fastest = shard.joinPlayer(shard.gatewayA, "fastest");
    TestConnection other = shard.joinPlayer(shard.gatewayB, "other");

    @ParameterizedTest
    @ValueSource(ints = {1000, 2000, 4000})
    void repeatedResetsOfEveryConnectionStopTheWait(int periodMillis) {
        openQuestionAndAnswer();
        fastest.session.onClosed(false);
        for (int elapsedMillis = 0; elapsedMillis < 40_000; elapsedMillis += periodMillis) {
            other.session.onClosed(false);
            other = shard.joinPlayer(shard.gatewayB, "other");
            shard.advanceMillis(periodMillis);
        }

        assertWinAfterRejoin();
    }

    @ParameterizedTest
    @ValueSource(ints = {400, 2000, 4000})
    void playerIsAwaitedDuringRepeatedResetsOfTheirOnlyEndpoint(int periodMillis) {
        resetEndpointRepeatedly(periodMillis, 36_000);
        shard.advanceMillis(4000);

        assertWinAfterRejoin();
    }

    @Test
    void repeatedResetsOfOneEndpointCannotTakeTheWinner() {
        resetEndpointRepeatedly(400, 44_000);

        assertThat(other.frames).endsWith("ruling 1 winner=other RANKED");
    }

    private void resetEndpointRepeatedly(int periodMillis, int durationMillis) {
        openQuestionAndAnswer();
        fastest.session.onClosed(false);
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += periodMillis) {
            shard.joinPlayer(shard.gatewayA, "neighbor1").session.onClosed(false);
            shard.joinPlayer(shard.gatewayA, "neighbor2").session.onClosed(false);
            shard.advanceMillis(periodMillis);
        }
    }

    @Test
    void repeatedResetsExcuseNoDelayOfAConnectionThatTheyDidNotEnd() {
        fastest.session.onClosed(false);
        other.session.onClosed(false);
        TestConnection rejoined = shard.joinPlayer(shard.gatewayB, "other");
        TestConnection closing = shard.joinPlayer(shard.gatewayA, "fastest");
        shard.advanceMillis(4000);
        closing.session.onClosed(false);
        shard.advanceMillis(2500);
        shard.openQuestion(1, 600);
        shard.advanceMillis(300);
        rejoined.sendAnswer(300);
        shard.advanceMillis(200);

        assertThat(shard.getAnswer(1, "other").judged().evidence().disturbed()).isFalse();
    }

    @Test
    void youngConnectionThatOutlivesTheResetsKeepsTheClockRunning() {
        TestConnection neighbor = shard.joinPlayer(shard.gatewayA, "neighbor");
        shard.advanceMillis(1000);
        fastest.session.onClosed(false);
        neighbor.session.onClosed(false);
        shard.advanceMillis(2000);
        shard.joinPlayer(shard.gatewayA, "neighbor").session.onClosed(false);
        shard.advanceMillis(500);
        shard.openQuestion(1, 600);
        shard.advanceMillis(300);
        other.sendAnswer(300);
        shard.advanceMillis(200);

        assertThat(shard.getAnswer(1, "other").judged().evidence().disturbed()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void playersOfAFailedNodeAreAwaitedWhileNoneCanJoin(boolean failsOver) {
        shard.joinPlayer(shard.gatewayA, "neighbor");
        openQuestionAndAnswer();
        shard.gatewayA.paused = true;
        if (failsOver) {
            shard.failOver();
        }
        shard.advanceMillis(35_000);

        assertWinAfterRejoin();
    }

    @ParameterizedTest
    @CsvSource({"0, 43000, 47000", "2, 8000, 11000"})
    void missingPlayersAreAwaitedOnlyWhileTheyAreTheMajority(int rejoinCount, int minMillis, int maxMillis) {
        for (int index = 0; index < 3; index++) {
            shard.joinPlayer(shard.gatewayA, "neighbor" + index);
        }
        openQuestionAndAnswer();
        shard.gatewayA.paused = true;
        shard.advanceMillis(2000);
        for (int index = 0; index < rejoinCount; index++) {
            shard.joinPlayer(shard.gatewayB, "neighbor" + index).session.onPass(1, shard.now, shard.now);
        }
        shard.advanceMillis(minMillis - 2000);
        assertThat(other.ruling).isNull();
        shard.advanceMillis(maxMillis - minMillis);
        assertThat(other.ruling.summary().winner()).isEqualTo("other");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyMissingPlayerIsAwaitedWhileANodeIsUnresponsive(boolean failsOver) {
        openQuestionAndAnswer();
        shard.gatewayA.paused = true;
        shard.peerUnresponsive = true;
        if (failsOver) {
            shard.failOver();
        }
        shard.advanceMillis(35_000);

        assertWinAfterRejoin();
    }

    @ParameterizedTest
    @CsvSource({"true, 47000", "false, 8500"})
    void unresponsiveNodeExtendsOnlyTheWaitAfterANodeFault(boolean lostWithNode, int maxMillis) {
        openQuestionAndAnswer();
        shard.gatewayA.paused = lostWithNode;
        shard.peerUnresponsive = true;
        fastest.session.onClosed(false);
        shard.advanceMillis(maxMillis);

        assertThat(other.frames).endsWith("ruling 1 winner=other RANKED");
    }

    @Test
    void otherConnectionsDoNotCountAsReturnedPlayers() {
        shard.joinPlayer(shard.gatewayA, "neighbor");
        shard.joinPlayer(shard.gatewayA, "returning");
        openQuestionAndAnswer();
        shard.gatewayA.paused = true;
        shard.advanceMillis(2000);
        shard.joinPlayer(shard.gatewayB, "returning");
        shard.joinPlayer(shard.gatewayB, "returning");
        shard.joinSpectators(shard.gatewayB, 2);
        shard.advanceMillis(30_000);

        assertWinAfterRejoin();
    }

    @Test
    void drainingPrimaryStopsNoWaitWhileAnotherNodeAcceptsJoins() {
        openQuestionAndAnswer();
        fastest.session.onClosed(false);
        shard.gatewayB.core.setDraining(true);
        shard.advanceMillis(8000);
        assertThat(other.ruling).isNull();
        shard.advanceMillis(700);
        assertThat(other.ruling).isNotNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void primaryAtItsConnectionLimitStopsTheWaitOnlyIfNoOtherNodeAcceptsJoins(boolean otherNodeAccepts) {
        shard.joinSpectators(shard.gatewayA, 1);
        openQuestionAndAnswer();
        fastest.session.onClosed(false);
        shard.gatewayB.silenceMonitor.setConnectionLimitCondition(() -> true);
        for (int elapsedMillis = 0; elapsedMillis < 10_000; elapsedMillis += 100) {
            shard.gatewayB.reportDelayedJoins();
            if (!otherNodeAccepts) {
                shard.gatewayA.reportDelayedJoins();
            }
            shard.advanceMillis(100);
        }

        assertThat(other.frames).endsWith(otherNodeAccepts ? "ruling 1 winner=other RANKED" : "receipt 300");
    }

    @ParameterizedTest
    @ValueSource(ints = {15_000, 30_000, 44_000})
    void secondFailoverDoesNotExtendTheWaitForMissingPlayersToTheWallTimeLimit(int intervalMillis) {
        TestConnection neighbor = shard.joinPlayer(shard.gatewayA, "neighbor");
        shard.advanceMillis(1000);
        fastest.session.onGoingAway();
        neighbor.session.onGoingAway();
        shard.advanceMillis(1000);
        shard.failOver();
        openQuestionAndAnswer();
        shard.advanceMillis(intervalMillis - 5500);
        assertThat(other.ruling).isNull();
        shard.failOver();
        shard.advanceMillis(50_000);

        assertThat(other.ruling.summary().winner()).isEqualTo("other");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pagesThatClosedBeforeARestartAreAwaitedForOneAllowance(boolean sendsGoingAway) {
        TestConnection neighbor = shard.joinPlayer(shard.gatewayA, "neighbor");
        for (TestConnection connection : List.of(fastest, neighbor)) {
            if (sendsGoingAway) {
                connection.session.onGoingAway();
            } else {
                connection.session.onPlannedClose(false);
            }
            shard.advanceMillis(1000);
        }
        shard.restartFromSnapshot();
        openQuestionAndAnswer();
        shard.advanceMillis(4000);

        assertThat(other.frames).endsWith("ruling 1 winner=other RANKED");
    }

    @Test
    void reloadedPagesAreMissingAfterANodeFault() {
        shard.joinPlayer(shard.gatewayA, "neighbor").session.onPlannedClose(false);
        shard.advanceMillis(1000);
        shard.joinPlayer(shard.gatewayA, "neighbor", "session-2");
        openQuestionAndAnswer();
        shard.gatewayA.paused = true;
        shard.failOver();
        shard.advanceMillis(35_000);

        assertWinAfterRejoin();
    }

    @ParameterizedTest
    @CsvSource({"6000, false", "7500, true", "8000, false", "8150, true"})
    void playerIsAwaitedIfEveryNodeStallsJustBeforeTheAllowanceEnds(int stallAtMillis, boolean hasSpectator) {
        List<TestConnection> spectators = shard.joinSpectators(shard.gatewayA, hasSpectator ? 1 : 0);
        openQuestionAndAnswer();
        fastest.session.onClosed(false);
        shard.advanceMillis(stallAtMillis);
        other.silent = true;
        spectators.forEach(spectator -> spectator.silent = true);
        shard.advanceMillis(3000);
        other.silent = false;
        shard.advanceMillis(3000);

        assertWinAfterRejoin();
    }

    @ParameterizedTest
    @ValueSource(ints = {20_000, 35_000, 60_000})
    void stallOfEveryReplicaStopsTheWaitAlthoughAnotherNodeHasClientTraffic(int stallMillis) {
        stallEveryReplica(stallMillis);

        assertWinAfterRejoin();
    }

    @Test
    void stallOfEveryReplicaStopsNoWaitOnceEveryPlayerHasAConnection() {
        stallEveryReplica(20_000);
        for (String playerId : List.of("fastest", "other", "neighbor")) {
            shard.joinPlayer(shard.gatewayA, playerId);
        }
        shard.joinPlayer(shard.gatewayA, "fastest").silent = true;
        shard.advanceMillis(25_000);

        assertThat(shard.getJudgedRuling(1)).isNotNull();
    }

    @Test
    void clientOfAReplicaEndsTheStall() {
        stallEveryReplica(30_000);
        shard.joinSpectators(shard.gatewayB, 1);
        shard.advanceMillis(16_000);

        assertThat(shard.getJudgedRuling(1).outcome().getWinnerId()).isEqualTo("other");
    }

    @Test
    void earlierSilenceThatHitNoPlayerStopsNoWait() {
        shard.gatewaysAreReplicas = false;
        other.session.onClosed(true);
        shard.advanceMillis(1000);
        other = shard.joinPlayer(shard.gatewayA, "other");
        shard.joinSpectators(shard.gatewayB, 2).forEach(spectator -> spectator.silent = true);
        shard.advanceMillis(25_000);
        openQuestionAndAnswer();
        fastest.session.onClosed(false);
        shard.advanceMillis(8700);

        assertThat(other.frames).endsWith("ruling 1 winner=other RANKED");
    }

    private void stallEveryReplica(int stallMillis) {
        shard.gatewaysAreReplicas = false;
        shard.joinSpectators(shard.gatewayA, 1);
        TestConnection neighbor = shard.joinPlayer(shard.gatewayB, "neighbor");
        openQuestionAndAnswer();
        neighbor.sendAnswer(450);
        fastest.session.onClosed(false);
        other.silent = true;
        neighbor.silent = true;
        shard.advanceMillis(stallMillis);
    }

    @Test
    void roundTripOnAnotherNodeEndsTheWaitPromptly() {
        shard.joinSpectators(shard.gatewayA, 1);
        openQuestionAndAnswer();
        other.session.onClosed(true);
        fastest.session.onClosed(false);
        shard.advanceMillis(8400);

        assertThat(shard.getJudgedRuling(1)).isNotNull();
    }

    @Test
    void waitStopsWhileEveryNodeDrains() {
        shard.joinSpectators(shard.gatewayA, 1);
        openQuestionAndAnswer();
        fastest.session.onClosed(false);
        shard.gatewayA.core.setDraining(true);
        shard.gatewayB.core.setDraining(true);
        shard.advanceMillis(30_000);
        shard.gatewayB.core.setDraining(false);
        shard.advanceMillis(300);

        assertWinAfterRejoin();
    }

    private void openQuestionAndAnswer() {
        shard.advanceMillis(5000);
        shard.openQuestion(1, 600);
        shard.advanceMillis(300);
        other.sendAnswer(300);
        shard.advanceMillis(200);
    }

    private void assertWinAfterRejoin() {
        TestConnection replacement = shard.joinPlayer(shard.gatewayB, "fastest");
        replacement.sendAnswer(fastest.prompt, 200);
        shard.advanceMillis(200);
        assertThat(replacement.frames).contains("receipt 200");
    }
}
