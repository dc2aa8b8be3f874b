package io.fairbuzz.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.model.CloseEvidence;
import io.fairbuzz.core.model.RoomSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A standby is idle until the main connection falls silent, and its timeout then tells a departure from a stall. */
class StandbyTest {
    ShardFixture shard;
    TestConnection main;
    TestConnection standby;
    TestConnection other;
    /** The other connections of the main connection's node. */
    List<TestConnection> neighbors;

    StandbyTest() {
        createRoom(new RoomSettings(1_000_000, 3_000_000));
    }

    @Test
    void idleStandbyGetsOnlyRarePings() {
        int pingCount = standby.pingCount;
        openQuestionAndAnswer();
        assertWinOn(main);
        shard.advanceMillis(40_000);

        assertThat(standby.frames).containsExactly("welcome");
        assertThat(standby.pingCount - pingCount).isEqualTo(2);
        assertThat(other.ruling.summary().winnerVerified()).isTrue();
    }

    @Test
    void steadySlowLinkIsNotHedged() {
        TestConnection slow = new TestConnection(shard);
        slow.pongDelayMillis = 900;
        slow.session = shard.gatewayA.core.joinPlayer(slow, ShardFixture.ROOM, "slow", "session-1");
        shard.advanceMillis(5000);
        TestConnection slowStandby = shard.joinStandby(shard.gatewayB, "slow");
        openQuestionAndAnswer();
        shard.advanceMillis(10_000);

        assertThat(slowStandby.frames).containsExactly("welcome");
    }

    @Test
    void stalledMainConnectionIsHedged() {
        main.silent = true;
        shard.openQuestion(1, 600);
        shard.advanceMillis(290);
        assertThat(standby.prompt).isNull();
        shard.advanceMillis(30);
        other.sendAnswer(300);
        shard.advanceMillis(210);
        assertWinOn(standby);

        assertThat(standby.frames)
                .containsExactly("welcome", "prompt 1", "receipt 200", "ruling 1 winner=player RANKED");
        assertThat(shard.getAnswer(1, "player").judged().evidence().reconnected())
                .isFalse();
    }

    @Test
    void standbyIsIdleAgainOnceTheMainConnectionHasRecovered() {
        main.pongDelayMillis = 900;
        openQuestionAndAnswer();
        shard.advanceMillis(1000);
        assertWinOn(main);
        main.pongDelayMillis = 0;
        shard.advanceMillis(5000);
        shard.openQuestion(2, 600);
        shard.advanceMillis(5000);

        assertThat(standby.frames).endsWith("ruling 1 winner=player RANKED");
    }

    @ParameterizedTest
    @CsvSource({"1000, 3000, 3300", "700, 3000, 3300", "2000, 5000, 5300", "1500, 1500, 1800"})
    void playerWhoIsSilentOnBothConnectionsTimesOut(
            int minAllowanceMillis, int maxLinkDelayMillis, int expectedMillis) {
        createRoom(new RoomSettings(minAllowanceMillis * 1000L, maxLinkDelayMillis * 1000L));
        silenceBoth();
        openQuestionAndAnswer();

        assertRulingAfter(expectedMillis - 300);
        assertThat(shard.getJudgedRuling(1).header().evidence().missingCount()).isOne();
    }

    @Test
    void handoffOf900MillisecondsEachWayIsAwaited() {
        main.pongDelayMillis = 1800;
        standby.pongDelayMillis = 1800;
        openQuestionAndAnswer();
        shard.advanceMillis(2100);

        assertWinOn(main);
    }

    @Test
    void silentLinkIsAwaitedForItsRecentRoundTripToo() {
        main.pongDelayMillis = 250;
        shard.advanceMillis(2500);
        main.pongDelayMillis = 0;
        shard.advanceMillis(500);
        silenceBoth();
        openQuestionAndAnswer();

        assertRulingAfter(2950);
    }

    @Test
    void answerThatEndsAShortOutageIsAwaitedUntilItsDeadline() {
        silenceBoth();
        shard.openQuestion(1, 2000);
        shard.advanceMillis(300);
        other.sendAnswer(300);
        shard.advanceMillis(2500);
        main.sendAnswer(1900);
        shard.advanceMillis(100);

        assertThat(main.frames).contains("receipt 1900");
    }

    @Test
    void probeFromBeforeTheOpeningDoesNotEndTheWait() {
        silenceUntilProbed();
        shard.advanceMillis(2100);
        openQuestionAndAnswer();
        shard.advanceMillis(200);

        assertWinOn(main);
    }

    @Test
    void playerWhoHasJustTimedOutIsAwaitedForTheMinimumAllowance() {
        silenceUntilProbed();
        shard.advanceMillis(3300);
        shard.openQuestion(1, 10_000);
        shard.advanceMillis(300);
        other.sendAnswer(300);

        assertRulingAfter(800);
    }

    @Test
    void playerWhoVanishedEarlierIsNotAwaited() {
        silenceUntilProbed();
        shard.advanceMillis(8300);
        openQuestionAndAnswer();
        shard.advanceMillis(50);

        assertThat(other.ruling.summary().closeReason()).isEqualTo(CloseEvidence.Reason.PLAYERS_AWAY);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void playerWhoWasPresentAtTheOpeningIsAwaitedForTheWholeWindow(boolean failsOver) {
        silenceBoth();
        shard.openQuestion(1, 30_000);
        shard.advanceMillis(300);
        other.sendAnswer(300);
        shard.advanceMillis(10_000);
        if (failsOver) {
            shard.failOver();
        }
        shard.advanceMillis(19_000);
        TestConnection rejoined = shard.joinPlayer(shard.gatewayB, "player");
        shard.advanceMillis(200);

        assertWinOn(rejoined);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void playerWhoWasGoneBeforeAFailoverIsNoSignOfBlockedJoins(boolean crashes) {
        silenceBoth();
        shard.openQuestion(1, 10_000);
        other.session.onPass(1, shard.now, shard.now);
        if (crashes) {
            main.session.onClosed(false);
            standby.session.onClosed(false);
        }
        shard.advanceMillis(crashes ? 1000 : 9500);
        shard.peerUnresponsive = true;
        shard.failOver();
        shard.advanceMillis(17_500);

        assertThat(other.ruling).isNotNull();
    }

    @Test
    void newStandbysShowThatJoinsAreNotBlocked() {
        shard.joinPlayer(shard.gatewayA, "missing1");
        shard.joinPlayer(shard.gatewayA, "missing2");
        openQuestionAndAnswer();
        shard.gatewayA.paused = true;
        shard.failOver();
        shard.advanceMillis(2000);
        standby.session.onPromote(shard.now, shard.now);
        standby.sendAnswer(200);
        shard.joinStandby(shard.gatewayB, "player");
        shard.joinStandby(shard.gatewayB, "other");
        shard.advanceMillis(8500);

        assertThat(other.ruling).isNotNull();
    }

    @Test
    void vanishedPlayerDoesNotHoldALongWindowPastItsEnd() {
        silenceBoth();
        shard.openQuestion(1, 10_000);
        shard.advanceMillis(300);
        other.sendAnswer(300);

        assertRulingAfter(9700);
    }

    @Test
    void alarmStopsTheTimeout() {
        silenceBoth();
        neighbors.getFirst().silent = true;
        openQuestionAndAnswer();
        shard.advanceMillis(12_000);
        TestConnection rejoined = shard.joinPlayer(shard.gatewayB, "player");
        shard.advanceMillis(200);

        assertWinOn(rejoined);
    }

    @ParameterizedTest
    @CsvSource({"25, true", "100, false"})
    void alarmComparesTheConnectionsThatWereProbed(int connectionsPerStall, boolean expectsAlarm) {
        List<TestConnection> mains = new ArrayList<>();
        for (int index = 0; index < 1000; index++) {
            mains.add(shard.joinPlayer(shard.gatewayA, "idle" + index));
            shard.joinStandby(shard.gatewayA, "idle" + index);
        }
        shard.advanceMillis(5000);
        for (int index = 0; index < mains.size(); index += connectionsPerStall) {
            mains.get(index).silent = true;
        }
        shard.advanceMillis(2300);

        assertThat(shard.gatewayA.silenceMonitor.getTrafficState().isAlarm()).isEqualTo(expectsAlarm);
    }

    @Test
    void timeoutsOnNodesWithoutOtherPlayersProveNothing() {
        neighbors.forEach(neighbor -> neighbor.session.onClosed(true));
        silenceBoth();
        openQuestionAndAnswer();
        other.session.onClosed(true);
        shard.advanceMillis(30_000);

        assertThat(shard.getJudgedRuling(1)).isNull();
    }

    @Test
    void pausedGatewayOfTheStandbyReportsNoTimeout() {
        shard.joinSpectators(shard.gatewayB, 1);
        silenceBoth();
        openQuestionAndAnswer();
        shard.advanceMillis(100);
        shard.gatewayB.paused = true;
        shard.advanceMillis(5000);

        assertThat(shard.getJudgedRuling(1)).isNull();
    }

    @Test
    void standbyThatTheClientMayHaveAbandonedProvesNothing() {
        standby.silent = true;
        main.session.onClosed(false);
        TestConnection replacement = shard.joinPlayer(shard.gatewayA, "player");
        shard.advanceMillis(100);
        openQuestionAndAnswer();
        replacement.session.onClosed(false);
        shard.advanceMillis(7500);
        TestConnection rejoined = shard.joinPlayer(shard.gatewayB, "player");
        shard.advanceMillis(200);

        assertWinOn(rejoined);
    }

    @Test
    void standbyReplacesTheMainConnectionOfAFailedPrimary() {
        openQuestionAndAnswer();
        shard.gatewayA.paused = true;
        shard.failOver();
        shard.advanceMillis(800);
        assertWinOn(standby);

        assertThat(standby.ruling).isNotNull();
    }

    @ParameterizedTest
    @CsvSource({"false, 6000", "true, 9600"})
    void silentStandbyEndsTheWaitAfterANodeFault(boolean frozen, int minMillis) {
        silenceBoth();
        openQuestionAndAnswer();
        shard.gatewayA.paused = true;
        shard.peerUnresponsive = frozen;
        shard.advanceMillis(minMillis);
        assertThat(other.ruling).isNull();
        shard.advanceMillis(500);

        assertThat(other.ruling.summary().winner()).isEqualTo("other");
    }

    @Test
    void clientThatReplacesBothConnectionsIsAwaitedForASlowNetwork() {
        openQuestionAndAnswer();
        main.session.onSurplusClose();
        standby.session.onSurplusClose();

        assertRulingAfter(8200);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void promotedStandbyGetsOnlyTheRulingsThatItsSessionMayLack(boolean failsOver) {
        for (int question = 1; question <= 3; question++) {
            shard.openQuestion(question, 600);
            other.session.onPass(question, shard.now, shard.now);
            main.session.onPass(question, shard.now, shard.now);
            shard.advanceMillis(500);
        }
        shard.gatewayB.partitioned = failsOver;
        standby.session.onPromote(shard.now, shard.now);
        shard.advanceMillis(100);
        shard.gatewayB.partitioned = false;
        if (failsOver) {
            shard.failOver();
        }
        shard.advanceMillis(2000);
        shard.openQuestion(4, 600);
        shard.advanceMillis(10);

        assertThat(standby.frames).containsExactly("welcome", "ruling 3 winner=null NO_ANSWER", "prompt 4");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void unloadedPageIsAwaitedForAReloadOnTheSlowestLink(boolean standbyFirst) {
        (standbyFirst ? standby : main).session.onPageUnloaded();
        shard.advanceMillis(5);
        (standbyFirst ? main : standby).session.onPageUnloaded();
        openQuestionAndAnswer();

        assertRulingAfter(7000);
    }

    @ParameterizedTest
    @CsvSource({"0, 4300", "900, 7000"})
    void closedPageIsAwaitedForItsOwnRoundTripsAlthoughAProxyAnswersControlPings(
            int roundTripMillis, int expectedMillis) {
        main.session.onClosed(true);
        TestConnection page = new TestConnection(shard);
        page.scriptDelayMillis = roundTripMillis;
        page.session = shard.gatewayA.core.joinPlayer(page, ShardFixture.ROOM, "page", "session-1");
        shard.advanceMillis(1000);
        page.session.onPlannedClose(false);
        openQuestionAndAnswer();

        assertRulingAfter(expectedMillis);
    }

    @Test
    void lossOfTheStandbyAloneDelaysNothing() {
        standby.session.onClosed(false);
        openQuestionAndAnswer();
        main.session.onPageUnloaded();

        assertRulingAfter(7300);
    }

    @ParameterizedTest
    @CsvSource({"0, 0, 8200", "2000, 0, 8200", "0, 1, 16400"})
    void resetOfBothConnectionsIsAwaitedLongerOnlyIfAFaultMayExplainIt(
            int intervalMillis, int neighborCount, int expectedMillis) {
        List<TestConnection> resetNeighbors = IntStream.range(0, neighborCount)
                .mapToObj(index -> shard.joinPlayer(shard.gatewayA, "neighbor" + index))
                .toList();
        standby.session.onClosed(false);
        shard.advanceMillis(intervalMillis);
        shard.openQuestion(1, 600);
        other.session.onPass(1, shard.now, shard.now);
        main.session.onClosed(false);
        resetNeighbors.forEach(neighbor -> neighbor.session.onClosed(false));

        assertRulingAfter(expectedMillis);
    }

    @Test
    void standbyMayJoinAfterTheLossOfItsMainConnection() {
        standby.session.onClosed(false);
        openQuestionAndAnswer();
        main.session.onClosed(false);
        TestConnection lateStandby = shard.joinStandby(shard.gatewayB, "player");
        shard.advanceMillis(200);

        assertWinOn(lateStandby);
    }

    @Test
    void standbyTakesAndKeepsNoSeat() {
        assertThat(shard.joinStandby(shard.gatewayB, "unseated").frames).containsExactly("close STALE_JOIN");
        main.session.onClosed(true);
        shard.advanceMillis(200);

        assertThat(standby.frames).endsWith("close REMOVED");
        assertThat(shard.joinStandby(shard.gatewayB, "player").frames).containsExactly("close STALE_JOIN");
    }

    @Test
    void closeOfTheRoomDoesNotEndTheSessionThroughItsStandby() {
        shard.submitRequest(new HostRequest.CloseRoom(ShardFixture.ROOM));
        shard.advanceMillis(500);

        assertThat(main.frames).endsWith("close ROOM_CLOSED");
        assertThat(standby.frames).endsWith("close STALE_JOIN");
    }

    @Test
    void standbyIsOfferedOnlyOnceEveryNodeReadsItsMessages() {
        assertThat(shard.gatewayA.core.canOfferStandby()).isTrue();
        shard.protocolVersion = 4;

        assertThat(shard.gatewayA.core.canOfferStandby()).isFalse();
    }

    @Test
    void welcomeIsRepeatedOnceTheUpgradeAllowsAStandby() {
        shard.protocolVersion = 4;
        TestConnection early = shard.joinPlayer(shard.gatewayA, "early");
        shard.advanceMillis(5000);
        assertThat(early.frames).containsExactly("welcome");
        shard.protocolVersion = 5;
        shard.advanceMillis(10_000);

        assertThat(early.frames).containsExactly("welcome", "welcome");
        assertThat(main.frames).containsExactly("welcome");
    }

    @ParameterizedTest
    @CsvSource({"5, 2700", "4, 11700"})
    void withoutStandbysOneSilentConnectionTimesOutAfterTheMaxLinkDelay(int protocolVersion, int expectedMillis) {
        shard = new ShardFixture();
        shard.protocolVersion = protocolVersion;
        shard.gatewayA.silenceMonitor.setStandbyEnabled(false);
        shard.gatewayB.silenceMonitor.setStandbyEnabled(false);
        joinMainConnections();
        shard.advanceMillis(10_000);
        main.silent = true;
        openQuestionAndAnswer();

        assertRulingAfter(expectedMillis);
    }

    private void createRoom(RoomSettings settings) {
        shard = new ShardFixture(settings);
        joinMainConnections();
        standby = shard.joinStandby(shard.gatewayB, "player");
        shard.advanceMillis(10_500);
    }

    private void joinMainConnections() {
        main = shard.joinPlayer(shard.gatewayA, "player");
        other = shard.joinPlayer(shard.gatewayB, "other");
        neighbors = shard.joinSpectators(shard.gatewayA, 3);
    }

    private void silenceBoth() {
        main.silent = true;
        standby.silent = true;
    }

    private void silenceUntilProbed() {
        silenceBoth();
        for (int pingCount = standby.pingCount; standby.pingCount == pingCount; ) {
            shard.advanceMillis(5);
        }
    }

    private void openQuestionAndAnswer() {
        shard.openQuestion(1, 600);
        shard.advanceMillis(300);
        other.sendAnswer(300);
    }

    private void assertWinOn(TestConnection connection) {
        connection.sendAnswer(200);
        shard.advanceMillis(100);
        assertThat(other.ruling.summary().winner()).isEqualTo("player");
    }

    private void assertRulingAfter(int durationMillis) {
        shard.advanceMillis(durationMillis - 20);
        assertThat(other.ruling).isNull();
        shard.advanceMillis(150);
        assertThat(other.ruling).isNotNull();
    }
}
