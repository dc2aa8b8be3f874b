package io.fairbuzz.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A close that a proxy or a network change may have caused is not taken for the end of the player's session. */
class CloseCauseTest {
    final ShardFixture shard = new ShardFixture();
    final TestConnection fastest = shard.joinPlayer(shard.gatewayA, "fastest");
    final TestConnection other = shard.joinPlayer(shard.gatewayB, "other");

    CloseCauseTest() {
        shard.advanceMillis(5000);
    }

    @Test
    void goingAwayIsAwaitedForOneReload() {
        fastest.session.onGoingAway();
        openQuestionAndAnswer();
        shard.advanceMillis(6900);
        assertThat(other.ruling).isNull();
        shard.advanceMillis(200);
        assertThat(other.ruling).isNotNull();
    }

    @Test
    void pagesThatAreUnloadedTogetherAreAwaitedForOneReload() {
        shard.joinPlayer(shard.gatewayA, "neighbor").session.onPageUnloaded();
        fastest.session.onPageUnloaded();
        openQuestionAndAnswer();
        shard.advanceMillis(6900);
        assertThat(other.ruling).isNull();
        shard.advanceMillis(200);
        assertThat(other.ruling).isNotNull();
    }

    @Test
    void reloadIsAwaitedForOneHungAttemptWhileANodeIsUnresponsive() {
        shard.peerUnresponsive = true;
        fastest.session.onPageUnloaded();
        openQuestionAndAnswer();
        shard.advanceMillis(2000);
        shard.peerUnresponsive = false;
        shard.advanceMillis(13_100);
        assertThat(other.ruling).isNull();

        shard.advanceMillis(400);
        assertThat(other.ruling).isNotNull();
    }

    @Test
    void closeOfTheOnlyPageEndsItsWaitWithoutClientTraffic() {
        other.session.onClosed(true);
        shard.advanceMillis(1000);
        fastest.session.onGoingAway();
        shard.openQuestion(1, 100);
        shard.advanceMillis(7500);

        assertThat(shard.getJudgedRuling(1)).isNotNull();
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
    void playerIsAwaitedWhileAProxyThatClosedEveryConnectionStaysDown() {
        openQuestionAndAnswer();
        fastest.session.onGoingAway();
        other.session.onGoingAway();
        shard.advanceMillis(55_000);

        assertWinAfterRejoin();
    }

    @Test
    void proxyThatStaysDownUntilTheWallTimeLimitLeavesNoWinner() {
        openQuestionAndAnswer();
        fastest.session.onGoingAway();
        other.session.onGoingAway();
        shard.advanceMillis(64_000);

        assertThat(shard.getJudgedRuling(1).outcome().getWinnerId()).isNull();
    }

    @Test
    void earlierDisconnectDoesNotSplitAMassDisconnect() {
        List<TestConnection> neighbors = IntStream.range(0, 20)
                .mapToObj(index -> shard.joinPlayer(shard.gatewayA, "neighbor" + index))
                .toList();
        openQuestionAndAnswer();
        neighbors.forEach(neighbor -> neighbor.session.onPass(1, shard.now, shard.now));
        shard.advanceMillis(200);
        neighbors.getFirst().session.onGoingAway();
        shard.advanceMillis(490);
        neighbors.forEach(neighbor -> neighbor.session.onGoingAway());
        shard.advanceMillis(20);
        fastest.session.onGoingAway();
        shard.advanceMillis(15_000);

        assertWinAfterRejoin();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reloadAndOneCloseLeaveAWinnerWithoutClientTraffic(boolean reloadsFirst) {
        openQuestionAndAnswer();
        shard.advanceMillis(100);
        TestConnection reloaded = reloadsFirst ? reloadPage(other, "other") : null;
        fastest.session.onGoingAway();
        shard.advanceMillis(300);
        reloaded = reloadsFirst ? reloaded : reloadPage(other, "other");
        reloaded.session.onClosed(true);
        shard.advanceMillis(reloadsFirst ? 7700 : 43_300);

        assertThat(shard.getJudgedRuling(1).outcome().getWinnerId()).isEqualTo("other");
    }

    @Test
    void pagesThatReloadedTogetherAreNotLostAtTheirNextClose() {
        TestConnection neighbor = shard.joinPlayer(shard.gatewayA, "neighbor");
        openQuestionAndAnswer();
        fastest.session.onGoingAway();
        neighbor.session.onGoingAway();
        shard.advanceMillis(100);
        for (TestConnection page : List.of(joinNewSession("fastest"), joinNewSession("neighbor"), other)) {
            shard.advanceMillis(700);
            page.session.onGoingAway();
        }
        shard.advanceMillis(7700);

        assertThat(shard.getJudgedRuling(1).outcome().getWinnerId()).isEqualTo("other");
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 3000, 45_000})
    void reloadAfterAProxyOutageLeavesOthersTheirReconnectBudget(int outageMillis) {
        openQuestionAndAnswer();
        fastest.session.onGoingAway();
        other.session.onGoingAway();
        shard.advanceMillis(outageMillis);
        joinNewSession("other");
        shard.advanceMillis(15_000);

        assertWinAfterRejoin();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reloadAndTwoClosesAreAMassDisconnect(boolean reloadsBetween) {
        TestConnection neighbor = shard.joinPlayer(shard.gatewayA, "neighbor");
        openQuestionAndAnswer();
        shard.advanceMillis(100);
        neighbor.sendAnswer(400);
        shard.advanceMillis(100);
        fastest.session.onGoingAway();
        if (reloadsBetween) {
            reloadPage(other, "other");
            neighbor.session.onGoingAway();
        } else {
            neighbor.session.onGoingAway();
            reloadPage(other, "other");
        }
        shard.advanceMillis(15_000);

        assertWinAfterRejoin();
    }

    @Test
    void playerIsAwaitedIfAProxyStopsAgainAfterItsOnlyOtherPlayerReloads() {
        openQuestionAndAnswer();
        fastest.session.onGoingAway();
        other.session.onGoingAway();
        shard.advanceMillis(1000);
        TestConnection reloaded = joinNewSession("other");
        shard.advanceMillis(1000);
        reloaded.session.onGoingAway();
        shard.advanceMillis(30_000);

        assertWinAfterRejoin();
    }

    @Test
    void reloadAfterAReconnectDoesNotExplainAMassDisconnect() {
        openQuestionAndAnswer();
        fastest.session.onGoingAway();
        other.session.onGoingAway();
        shard.advanceMillis(200);
        TestConnection reconnected = shard.joinPlayer(shard.gatewayB, "other");
        shard.advanceMillis(100);
        reloadPage(reconnected, "other");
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

    @Test
    void normalCloseOfManyKeepsTheirSeatsForOneReconnectAllowance() {
        TestConnection neighbor = shard.joinPlayer(shard.gatewayA, "neighbor");
        fastest.session.onNormalClose();
        shard.advanceMillis(100);
        neighbor.session.onNormalClose();
        shard.advanceMillis(1000);
        openQuestionAndAnswer();
        shard.advanceMillis(4000);
        assertWinAfterRejoin();
        assertThat(getSeatCount()).isEqualTo(3);

        shard.advanceMillis(3200);
        assertThat(getSeatCount()).isEqualTo(2);
    }

    @Test
    void normalCloseOfEveryPlayerGivesUpTheSeatsWithoutClientTraffic() {
        shard.joinPlayer(shard.gatewayA, "neighbor").session.onNormalClose();
        fastest.session.onNormalClose();
        other.session.onNormalClose();
        shard.advanceMillis(9200);

        assertThat(getSeatCount()).isZero();
    }

    @Test
    void normalCloseOfAFewAmongManyGivesUpTheSeatsAtOnce() {
        shard.joinSpectators(shard.gatewayA, 12);
        shard.joinPlayer(shard.gatewayA, "neighbor").session.onNormalClose();
        fastest.session.onNormalClose();
        shard.advanceMillis(400);

        assertThat(getSeatCount()).isOne();
    }

    @Test
    void normalCloseOfOnePlayersConnectionsGivesUpTheSeat() {
        shard.joinPlayer(shard.gatewayA, "fastest").session.onNormalClose();
        fastest.session.onNormalClose();
        shard.advanceMillis(400);

        assertThat(getSeatCount()).isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void leaveSurvivesAFailover(boolean reachesOldPrimary) {
        shard.commitsHeld = true;
        shard.gatewayA.partitioned = !reachesOldPrimary;
        fastest.session.onClosed(true);
        shard.advanceMillis(200);
        shard.gatewayA.partitioned = false;
        shard.failOver();
        shard.advanceMillis(2000);

        assertThat(getSeatCount()).isOne();
    }

    @Test
    void replayedLeaveKeepsTheSeatOfANewerSession() {
        shard.gatewayA.inboundBlocked = true;
        fastest.session.onClosed(true);
        shard.advanceMillis(200);
        TestConnection newer = shard.joinPlayer(shard.gatewayB, "fastest", "session-2");
        shard.advanceMillis(200);
        shard.gatewayA.inboundBlocked = false;
        shard.failOver();
        shard.advanceMillis(2000);

        assertThat(getSeatCount()).isEqualTo(2);
        assertThat(newer.frames).containsExactly("welcome");
    }

    private TestConnection reloadPage(TestConnection page, String playerId) {
        page.session.onGoingAway();
        shard.advanceMillis(100);
        return joinNewSession(playerId);
    }

    private TestConnection joinNewSession(String playerId) {
        TestConnection page = shard.joinPlayer(shard.gatewayB, playerId, "session-2");
        shard.advanceMillis(50);
        return page;
    }

    private int getSeatCount() {
        shard.maxSeatCount = 1000;
        return (int) Math.round(shard.getSeatBudgetUsage() * shard.maxSeatCount);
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
