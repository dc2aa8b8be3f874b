package io.fairbuzz.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.model.CloseEvidence.Reason;
import io.fairbuzz.core.model.Disturbance;
import io.fairbuzz.core.model.RoomSettings;
import io.fairbuzz.core.model.RulingSummary;
import io.fairbuzz.core.timing.ConnectionClock;
import io.fairbuzz.core.timing.GatewayClock;
import io.fairbuzz.core.timing.RemoteReading;
import io.fairbuzz.core.timing.ServiceClock;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A presumed fault lasts until its own players return. If a cap ends it, the ruling has a winner who is not verified. */
class PresumedFaultTest {
    ShardFixture shard;
    TestConnection missing;
    TestConnection other;

    PresumedFaultTest() {
        createRoom(3000);
    }

    /** Spectators stand for the players of other shards, of whom this one knows nothing. */
    @ParameterizedTest
    @CsvSource({"6, 6, 8500, PLAYERS_AWAY", "7, 6, 43600, UNCONFIRMED", "7, 5, 8500, UNCONFIRMED"})
    void nodeReportsAMassLossOfWhichTheShardHasOnePlayer(
            int otherCount, int protocolVersion, int maxMillis, Reason expected) {
        shard.protocolVersion = protocolVersion;
        List<TestConnection> spectators = shard.joinSpectators(shard.gatewayA, otherCount + 1);
        openQuestionAndAnswer();
        missing.session.onClosed(false);
        spectators.stream().skip(1).forEach(spectator -> spectator.session.onClosed(false));

        assertRulingAfter(maxMillis - 500, maxMillis, expected);
    }

    @Test
    void standbysOfOtherPlayersDoNotEndTheWaitForBlockedOnes() {
        IntStream.range(0, 7).forEach(index -> shard.joinPlayer(shard.gatewayA, "blocked" + index));
        IntStream.range(0, 20).forEach(index -> shard.joinPlayer(shard.gatewayB, "joined" + index));
        openQuestionAndAnswer();
        shard.gatewayA.paused = true;
        shard.advanceMillis(2000);
        IntStream.range(0, 20).forEach(index -> shard.joinStandby(shard.gatewayB, "joined" + index));

        assertRulingAfter(40_000, 42_000, Reason.UNCONFIRMED);
    }

    @Test
    void capThatEndsSoonAfterTheOpeningLeavesTheWinnerUnverified() {
        shard.joinPlayer(shard.gatewayA, "blocked");
        shard.gatewayA.paused = true;
        shard.advanceMillis(30_000);
        openQuestionAndAnswer();

        assertRulingAfter(10_000, 18_000, Reason.UNCONFIRMED);
    }

    @Test
    void capLeavesNoWinnerWhileANodeCannotReadUnconfirmed() {
        shard.protocolVersion = 4;
        openQuestionAndAnswer();
        missing.session.onClosed(false);
        shard.advanceMillis(2100);
        other.session.onClosed(true);
        shard.advanceMillis(62_000);

        assertThat(getSummary().closeReason()).isEqualTo(Reason.TIME_LIMIT);
    }

    @Test
    void playerWhoFellSilentBeforeTheLastClientsLeavesAWinner() {
        TestConnection last = shard.joinPlayer(shard.gatewayB, "last");
        openQuestionAndAnswer();
        last.sendAnswer(400);
        for (TestConnection connection : List.of(missing, other, last)) {
            connection.silent = true;
            shard.advanceMillis(1500);
        }
        shard.advanceMillis(20_000);
        assertThat(other.progress.getLast().remainingMicros()).isBetween(50_000_000L, 60_000_000L);

        assertRulingAfter(38_000, 39_000, Reason.UNCONFIRMED);
    }

    @Test
    void joinsWithoutARoundTripLeaveAWinner() {
        openQuestionAndAnswer();
        other.session.onClosed(true);
        missing.silent = true;
        for (int index = 0; index < 100 && shard.getJudgedRuling(1) == null; index++) {
            var replacement = new TestConnection(shard);
            replacement.silent = true;
            replacement.session =
                    shard.gatewayA.core.joinPlayer(replacement, ShardFixture.ROOM, "missing", "session-1");
            shard.advanceMillis(5);
            missing.session.onClosed(false);
            missing = replacement;
            shard.advanceMillis(495);
        }

        assertWinOfOther(Reason.UNCONFIRMED);
    }

    @Test
    void budgetOfTheLongestLinkDelayEndsBeforeTheWallTimeLimit() {
        createRoom(30_000);
        openQuestionAndAnswer();
        for (int index = 0; index < 8; index++) {
            shard.joinPlayer(shard.gatewayA, "missing");
            shard.advanceMillis(10_000);
        }

        assertWinOfOther(Reason.DEADLINE);
    }

    @ParameterizedTest
    @CsvSource({"1000, 12800", "30000, 4600"})
    void onlyARecentlyUnresponsiveNodeExtendsTheWaitForAClosedPage(int unresponsiveMillis, int expectedMillis) {
        shard.peerUnresponsive = true;
        shard.advanceMillis(unresponsiveMillis);
        openQuestionAndAnswer();
        missing.session.onPlannedClose(false);

        assertRulingAfter(expectedMillis - 50, expectedMillis + 200, Reason.PLAYERS_AWAY);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true"})
    void timeoutOutlastsThePrimaryAndTheSeat(boolean restarts, boolean releasesSeat) {
        shard.maxSeatCount = releasesSeat ? 4 : Integer.MAX_VALUE;
        TestConnection slow = shard.joinPlayer(shard.gatewayB, "slow");
        openQuestionAndAnswer();
        missing.session.onPlannedClose(false);
        slow.session.onClosed(false);
        shard.advanceMillis(6000);
        if (restarts) {
            shard.restartFromSnapshot();
        } else {
            shard.failOver();
        }
        shard.advanceMillis(500);
        shard.joinPlayer(shard.gatewayB, "slow").session.onPass(1, shard.now, shard.now);
        shard.advanceMillis(500);

        assertWinOfOther(Reason.PLAYERS_AWAY);
        assertThat(shard.getJudgedRuling(1).header().evidence().missingCount()).isOne();
    }

    @Test
    void winnerStaysUnverifiedIfAFailoverFollowsTheCap() {
        shard.joinPlayer(shard.gatewayA, "blocked");
        TestConnection slow = shard.joinPlayer(shard.gatewayB, "slow");
        shard.gatewayA.paused = true;
        shard.advanceMillis(40_000);
        openQuestionAndAnswer();
        slow.session.onClosed(false);
        shard.advanceMillis(6000);
        shard.failOver();
        shard.advanceMillis(500);
        shard.joinPlayer(shard.gatewayB, "slow").session.onPass(1, shard.now, shard.now);
        shard.advanceMillis(500);

        assertWinOfOther(Reason.UNCONFIRMED);
    }

    @Test
    void closeByTheHostCountsThePlayersWhoHaveTimedOut() {
        TestConnection slow = shard.joinPlayer(shard.gatewayB, "slow");
        openQuestionAndAnswer();
        missing.session.onPlannedClose(false);
        slow.session.onClosed(false);
        shard.advanceMillis(6000);
        shard.submitRequest(new HostRequest.CloseQuestion(ShardFixture.ROOM, 1));
        shard.advanceMillis(200);

        assertThat(shard.getJudgedRuling(1).header().evidence().missingCount()).isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({
        "false, false, 16000, 20000, UNCONFIRMED",
        "true, false, 16000, 17000, UNCONFIRMED",
        "true, true, 16000, 17000, PLAYERS_AWAY"
    })
    void alarmOfAFewPlayersOfWhomNoneReturnsLeavesTheWinnerUnverified(
            boolean resets, boolean neighborReturns, int minMillis, int maxMillis, Reason expected) {
        TestConnection neighbor = shard.joinPlayer(shard.gatewayA, "neighbor");
        shard.joinSpectators(shard.gatewayA, 3);
        openQuestionAndAnswer();
        for (TestConnection connection : List.of(missing, neighbor)) {
            connection.silent = true;
            if (resets) {
                connection.session.onClosed(false);
            }
        }
        if (neighborReturns) {
            shard.joinPlayer(shard.gatewayA, "neighbor").session.onPass(1, shard.now, shard.now);
        }

        assertRulingAfter(minMillis, maxMillis, expected);
    }

    @Test
    void clientsThatNeverAnswerAPingHoldNoRoom() {
        shard.joinSpectators(shard.gatewayB, 20);
        openQuestionAndAnswer();
        missing.session.onClosed(false);
        for (int index = 0; index < 34; index++) {
            var pingless = new TestConnection(shard);
            pingless.silent = true;
            pingless.session = shard.gatewayB.core.joinSpectator(pingless, ShardFixture.ROOM, "pingless" + index);
            shard.advanceMillis(250);
        }

        assertWinOfOther(Reason.PLAYERS_AWAY);
    }

    @Test
    void ownOutageOfANodesOnlyPlayerIsNoPauseOfTheService() {
        missing.silent = true;
        openQuestionAndAnswer();
        shard.advanceMillis(2500);
        missing.sendAnswer(200);
        shard.advanceMillis(200);

        assertThat(getSummary().winner()).isEqualTo("missing");
        assertThat(shard.getAnswer(1, "missing").judged().evidence().pauseMillis())
                .isZero();
    }

    /** The loss is 3 s before a mass loss on its own node, 3 s after one, or simultaneous with one on another node. */
    @ParameterizedTest
    @CsvSource({"true, 0, 3000", "true, 3000, 0", "false, 0, 0"})
    void unrelatedMassLossHoldsNoRoom(boolean sameNode, int lossMillis, int massLossMillis) {
        List<TestConnection> spectators = shard.joinSpectators(sameNode ? shard.gatewayA : shard.gatewayB, 10);
        openQuestionAndAnswer(4000);
        shard.runAfter(lossMillis, () -> missing.session.onClosed(false));
        shard.runAfter(massLossMillis, () -> spectators.forEach(spectator -> spectator.session.onClosed(false)));

        assertRulingAfter(lossMillis + 8000, lossMillis + 8500, Reason.PLAYERS_AWAY);
    }

    @Test
    void earlierReconnectDoesNotEndAMassLoss() {
        List<TestConnection> spectators = shard.joinSpectators(shard.gatewayA, 10);
        TestConnection bystander = shard.joinPlayer(shard.gatewayA, "bystander");
        openQuestionAndAnswer(4000);
        bystander.session.onClosed(false);
        shard.joinPlayer(shard.gatewayA, "bystander").session.onPass(1, shard.now, shard.now);
        shard.advanceMillis(2000);
        missing.session.onClosed(false);
        spectators.forEach(spectator -> spectator.session.onClosed(false));

        assertRulingAfter(44_000, 45_000, Reason.UNCONFIRMED);
    }

    @Test
    void shardAddsUpTheLossesOfItsNodes() {
        List<TestConnection> lost = IntStream.range(0, 8)
                .mapToObj(index -> shard.joinPlayer(index < 4 ? shard.gatewayA : shard.gatewayB, "lost" + index))
                .toList();
        openQuestionAndAnswer();
        missing.session.onPass(1, shard.now, shard.now);
        lost.forEach(connection -> connection.session.onClosed(false));

        assertRulingAfter(43_000, 44_000, Reason.UNCONFIRMED);
    }

    @Test
    void returnOfAnotherPlayerJustBeforeTheLimitLeavesAWinner() {
        TestConnection last = shard.joinPlayer(shard.gatewayB, "last");
        openQuestionAndAnswer();
        last.sendAnswer(400);
        for (TestConnection connection : List.of(missing, other, last)) {
            connection.silent = true;
            shard.advanceMillis(1500);
        }
        shard.advanceMillis(53_000);
        shard.joinPlayer(shard.gatewayB, "other");

        assertRulingAfter(5000, 6000, Reason.UNCONFIRMED);
    }

    @Test
    void pageThatIsReloadedDuringAReconnectGetsAQuestionThatOpensJustBeforeItsJoin() {
        shard.advanceMillis(5000);
        missing.session.onClosed(false);
        shard.advanceMillis(4000);
        openQuestionAndAnswer();
        shard.advanceMillis(500);
        TestConnection reloaded = shard.joinPlayer(shard.gatewayA, "missing", "session-2");
        shard.advanceMillis(200);

        assertThat(shard.getJudgedRuling(1)).isNull();
        reloaded.sendAnswer(200);
        shard.advanceMillis(100);
        assertThat(getSummary().winner()).isEqualTo("missing");
    }

    /** The primary's node refuses no join, but is slow for {@code slowMillis} in each second. */
    @ParameterizedTest
    @CsvSource({"500, 15500, 18500, PLAYERS_AWAY", "1000, 43000, 44000, UNCONFIRMED"})
    void slowJoinsExtendATimeoutUpToTheCap(int slowMillis, int minMillis, int maxMillis, Reason expected) {
        openQuestionAndAnswer();
        missing.session.onClosed(false);
        for (int offsetMillis = 0; offsetMillis < 70_000; offsetMillis += 100) {
            // Each report lasts for 200 ms.
            if (offsetMillis % 1000 < slowMillis - 100) {
                shard.runAfter(offsetMillis, shard.gatewayB::reportSlowJoins);
            }
        }

        assertRulingAfter(minMillis, maxMillis, expected);
    }

    /** One neighbor is too few for a mass loss, but enough for an alarm. */
    @ParameterizedTest
    @CsvSource({"10, false", "10, true", "0, false"})
    void massLossOutlastsAFailover(int spectatorCount, boolean restarts) {
        List<TestConnection> neighbors = spectatorCount > 0
                ? shard.joinSpectators(shard.gatewayA, spectatorCount)
                : List.of(shard.joinPlayer(shard.gatewayA, "neighbor"));
        // With these, a new primary takes two missing players for usual departures.
        List<TestConnection> bystanders = IntStream.range(0, 20)
                .mapToObj(index -> shard.joinPlayer(shard.gatewayB, "bystander" + index))
                .toList();
        openQuestionAndAnswer();
        bystanders.forEach(bystander -> bystander.session.onPass(1, shard.now, shard.now));
        missing.session.onClosed(false);
        neighbors.forEach(neighbor -> neighbor.session.onClosed(false));
        shard.advanceMillis(3000);
        if (restarts) {
            shard.restartFromSnapshot();
        } else {
            shard.failOver();
        }

        assertRulingAfter(36_000, 45_000, Reason.UNCONFIRMED);
    }

    /** The node's other connections belong to another shard. */
    @Test
    void massLossCoversAPlayerWhoWasTheirGatewaysLastOfTheShard() {
        openQuestionAndAnswer();
        missing.session.onClosed(false);
        shard.advanceMillis(200);
        resetPlayersOfAnotherShard(shard.gatewayA);

        assertRulingAfter(42_000, 44_000, Reason.UNCONFIRMED);
    }

    @ParameterizedTest
    @CsvSource({"0, 300", "300, 0", "1800, 0"})
    void massLossCoversAPlayerWhoseStandbyItHits(int mainMillis, int standbyMillis) {
        TestConnection standby = shard.joinStandby(shard.gatewayB, "missing");
        openQuestionAndAnswer(4000);
        shard.runAfter(mainMillis, () -> missing.session.onClosed(false));
        shard.runAfter(standbyMillis, () -> {
            standby.session.onClosed(false);
            resetPlayersOfAnotherShard(shard.gatewayB);
        });

        assertRulingAfter(46_000, 47_500, Reason.UNCONFIRMED);
    }

    @Test
    void massLossCoversAConnectionThatItsRoomKeepsOpenForLonger() {
        createRoom(14_000);
        shard.joinSpectators(shard.gatewayA, 1);
        openQuestionAndAnswer(600, () -> missing.silent = true);
        shard.advanceMillis(5000);
        resetPlayersOfAnotherShard(shard.gatewayA);

        assertRulingAfter(45_000, 52_000, Reason.UNCONFIRMED);
    }

    /** The first report waits for a heartbeat, which the pause makes certain, and has the time of the latest reset. */
    @Test
    void massLossCoversItsFirstPlayerAlthoughItsReportIsLate() {
        shard.advanceMillis(5000);
        missing.session.onClosed(false);
        shard.advanceMillis(300);
        shard.gatewayA.paused = true;
        for (int index = 0; index < 50; index++) {
            resetPlayersOfAnotherShard(shard.gatewayA);
            shard.advanceMillis(20);
        }
        shard.gatewayA.paused = false;
        openQuestionAndAnswer();

        assertRulingAfter(40_000, 44_000, Reason.UNCONFIRMED);
    }

    /** The neighbors answer the probe of their standby, which is reset 300 ms later. One neighbor may also keep it. */
    @ParameterizedTest
    @CsvSource({"1, true", "1, false", "20, true"})
    void replyOnAStandbyDoesNotEndAMassLoss(int neighborCount, boolean resetsStandbys) {
        List<TestConnection> mains = IntStream.range(0, neighborCount)
                .mapToObj(index -> shard.joinPlayer(shard.gatewayA, "neighbor" + index))
                .toList();
        List<TestConnection> standbys = IntStream.range(0, neighborCount)
                .mapToObj(index -> shard.joinStandby(shard.gatewayB, "neighbor" + index))
                .toList();
        openQuestionAndAnswer();
        mains.forEach(main -> main.session.onPass(1, shard.now, shard.now));
        missing.session.onClosed(false);
        mains.forEach(main -> main.session.onClosed(false));
        resetPlayersOfAnotherShard(shard.gatewayA);
        shard.advanceMillis(300);
        if (resetsStandbys) {
            standbys.forEach(standby -> standby.session.onClosed(false));
            resetPlayersOfAnotherShard(shard.gatewayB);
        }

        assertRulingAfter(42_000, 44_000, Reason.UNCONFIRMED);
    }

    @ParameterizedTest
    @CsvSource({"2000", "5000"})
    void stalledStandbyThatANewPrimaryInheritsIsPartOfAMassLoss(int failoverMillis) {
        shard.joinSpectators(shard.gatewayB, 20);
        List<TestConnection> stalled = new ArrayList<>();
        IntStream.range(0, 10).forEach(index -> {
            var spectator = new TestConnection(shard);
            spectator.session = shard.gatewayB.core.joinSpectator(spectator, ShardFixture.ROOM, "stalled" + index);
            stalled.add(spectator);
        });
        stalled.addAll(List.of(missing, shard.joinStandby(shard.gatewayB, "missing")));
        openQuestionAndAnswer(600, () -> stalled.forEach(connection -> connection.silent = true));
        shard.advanceMillis(failoverMillis);
        shard.gatewayA.paused = true;
        shard.failOver();

        assertRulingAfter(37_000, 44_000, Reason.UNCONFIRMED);
    }

    /** The two resets look like a crash, which is logged as a departure before the node reports the mass loss. */
    @Test
    void failoverJustAfterTheFirstResetsOfAMassLossLeavesTheWinnerUnverified() {
        TestConnection standby = shard.joinStandby(shard.gatewayB, "missing");
        shard.advanceMillis(10_000);
        openQuestionAndAnswer();
        standby.session.onClosed(false);
        missing.session.onClosed(false);
        shard.advanceMillis(200);
        shard.stopLeading();
        resetPlayersOfAnotherShard(shard.gatewayB);
        shard.failOver();

        assertRulingAfter(8000, 10_000, Reason.UNCONFIRMED);
    }

    /** Spectators stand for the players of other shards. */
    @Test
    void connectionsThatDiedWhileTheirNodeWasFrozenRaiseNoAlarm() {
        List<TestConnection> vanished = shard.joinSpectators(shard.gatewayA, 10);
        shard.advanceMillis(5000);
        shard.gatewayA.paused = true;
        vanished.forEach(connection -> connection.silent = true);
        shard.advanceMillis(30_000);
        shard.gatewayA.paused = false;
        shard.advanceMillis(20_000);

        assertThat(vanished).allMatch(connection -> connection.frames.contains("close IDLE_TIMEOUT"));
        assertThat(shard.gatewayA.silenceMonitor.getAlarmMicros()).isZero();
        assertThat(shard.gatewayA.silenceMonitor.getMassLossAt()).isEqualTo(RemoteReading.NONE);
    }

    /** The stream of the first gateway outlasts its last session, while two players of another shard raise an alarm there. */
    @Test
    void alarmOfANodeWithoutAConnectionDisturbsNoAnswer() {
        shard.advanceMillis(5000);
        missing.session.onClosed(true);
        shard.advanceMillis(2000);
        shard.gatewayA.silenceMonitor.addConnections(2);
        var clock = new GatewayClock(new ServiceClock(() -> shard.now, 1_000_000), shard.gatewayA.silenceMonitor);
        clock.recordDrain(shard.now);
        for (String playerId : List.of("first", "second")) {
            var connection = new ConnectionClock(clock, "another-room", playerId, shard.now);
            connection.recordProbe(shard.now - 500_000, 0);
            connection.checkSilence();
        }
        shard.advanceMillis(1500);
        shard.openQuestion(1, 5000);
        shard.advanceMillis(1500);
        other.sendAnswer(1500);
        shard.advanceMillis(100);

        assertThat(shard.gatewayA.silenceMonitor.getTrafficState().isAlarm()).isTrue();
        assertThat(Disturbance.SHARD_DISTURBED.isIn(
                        shard.getAnswer(1, "other").judged().disturbanceMask()))
                .isFalse();
    }

    @Test
    void playersWhoVanishedWhileTheirNodeWasFrozenAreNoMassLossWhenItResumes() {
        List<TestConnection> vanished = IntStream.range(0, 10)
                .mapToObj(index -> shard.joinPlayer(shard.gatewayA, "vanished" + index))
                .toList();
        missing.session.onClosed(true);
        shard.advanceMillis(5000);
        shard.gatewayA.paused = true;
        vanished.forEach(connection -> connection.silent = true);
        shard.advanceMillis(55_000);
        shard.gatewayA.paused = false;
        openQuestionAndAnswer();

        assertRulingAfter(0, 25_000, Reason.PLAYERS_AWAY);
    }

    private void resetPlayersOfAnotherShard(ShardFixture.TestGateway gateway) {
        for (int index = 0; index < 10; index++) {
            gateway.silenceMonitor.countTowardMassLoss("stranger" + index, true, true, shard.now);
        }
    }

    @Test
    void failoverAfterTheEndOfAMassLossPresumesNoFault() {
        List<TestConnection> neighbors = IntStream.range(0, 10)
                .mapToObj(index -> shard.joinPlayer(shard.gatewayA, "neighbor" + index))
                .toList();
        openQuestionAndAnswer();
        missing.session.onClosed(false);
        neighbors.forEach(neighbor -> neighbor.session.onClosed(false));
        shard.advanceMillis(1000);
        IntStream.range(0, 10)
                .forEach(index -> shard.joinPlayer(shard.gatewayA, "neighbor" + index)
                        .session
                        .onPass(1, shard.now, shard.now));
        shard.advanceMillis(1000);
        shard.failOver();

        assertRulingAfter(8000, 10_000, Reason.UNCONFIRMED);
    }

    /** No primary sees which players it has hit. Known issue: they are awaited only for the usual timeout. */
    @Test
    void massLossDuringAnElectionLeavesTheWinnerUnverified() {
        List<TestConnection> spectators = shard.joinSpectators(shard.gatewayA, 10);
        openQuestionAndAnswer();
        shard.stopLeading();
        missing.session.onClosed(false);
        spectators.forEach(spectator -> spectator.session.onClosed(false));
        shard.advanceMillis(300);
        shard.failOver();
        shard.advanceMillis(20_000);

        assertWinOfOther(Reason.UNCONFIRMED);
        KnownTimingIssuesTest.expectFailure(
                () -> assertThat(shard.getJudgedRuling(1)).isNull());
    }

    private void createRoom(int maxLinkDelayMillis) {
        shard = new ShardFixture(new RoomSettings(1_000_000, maxLinkDelayMillis * 1000L));
        missing = shard.joinPlayer(shard.gatewayA, "missing");
        other = shard.joinPlayer(shard.gatewayB, "other");
    }

    private void openQuestionAndAnswer() {
        openQuestionAndAnswer(600);
    }

    private void openQuestionAndAnswer(int windowMillis) {
        openQuestionAndAnswer(windowMillis, () -> {});
    }

    private void openQuestionAndAnswer(int windowMillis, Runnable beforeOpening) {
        shard.advanceMillis(5000);
        beforeOpening.run();
        shard.openQuestion(1, windowMillis);
        shard.advanceMillis(300);
        other.sendAnswer(300);
        shard.advanceMillis(100);
    }

    private void assertRulingAfter(int minMillis, int maxMillis, Reason expected) {
        shard.advanceMillis(minMillis);
        assertThat(shard.getJudgedRuling(1)).isNull();
        shard.advanceMillis(maxMillis - minMillis);
        assertWinOfOther(expected);
    }

    private void assertWinOfOther(Reason expected) {
        assertThat(getSummary().closeReason()).isEqualTo(expected);
        assertThat(getSummary().winner()).isEqualTo("other");
        assertThat(getSummary().winnerVerified()).isEqualTo(expected != Reason.UNCONFIRMED);
    }

    private RulingSummary getSummary() {
        return shard.getJudgedRuling(1).header().summary();
    }
}
