package io.fairbuzz.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.gateway.PlayerSession;
import io.fairbuzz.core.model.CloseEvidence;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** That no client traffic arrives stops a wait, but only for a limited time if the last one has departed. */
class DepartureTest {
    final ShardFixture shard = new ShardFixture();
    final TestConnection missing = shard.joinPlayer(shard.gatewayB, "missing");
    final TestConnection other = shard.joinPlayer(shard.gatewayA, "other");

    DepartureTest() {
        shard.advanceMillis(5000);
        shard.openQuestion(1, 600);
        shard.advanceMillis(300);
        other.sendAnswer(300);
        shard.advanceMillis(100);
    }

    static Stream<Named<Consumer<PlayerSession>>> listDepartures() {
        return Stream.of(
                Named.of("leave", session -> session.onClosed(true)),
                Named.of("4005", session -> session.onPlannedClose(false)),
                Named.of("1000", PlayerSession::onNormalClose));
    }

    @ParameterizedTest
    @MethodSource("listDepartures")
    void lostPlayerIsAwaitedDuringAPresumedOutageIfTheOthersDepart(Consumer<PlayerSession> departure) {
        missing.session.onClosed(false);
        shard.advanceMillis(2100);
        departure.accept(other.session);
        shard.advanceMillis(41_200);
        assertThat(shard.getJudgedRuling(1)).isNull();

        assertOtherWinsWithin(400);
    }

    @ParameterizedTest
    @MethodSource("listDepartures")
    void silentPlayerLeavesAWinnerIfTheOthersDepart(Consumer<PlayerSession> departure) {
        missing.silent = true;
        shard.advanceMillis(2000);
        departure.accept(other.session);

        shard.advanceMillis(41_300);
        assertThat(shard.getJudgedRuling(1)).isNull();
        assertOtherWinsWithin(400);
    }

    @Test
    void massDisconnectLeavesAWinnerIfTheOthersLeave() {
        shard.joinPlayer(shard.gatewayB, "neighbor").session.onGoingAway();
        missing.session.onGoingAway();
        shard.advanceMillis(8000);
        assertThat(other.ruling).isNull();
        other.session.onClosed(true);

        assertOtherWinsWithin(35_700);
    }

    @ParameterizedTest
    @ValueSource(ints = {10_000, 20_000, 39_000})
    void lostPlayerWinsAfterAnOutageThatFollowsTheLastDeparture(int outageMillis) {
        missing.session.onClosed(false);
        shard.advanceMillis(2100);
        other.session.onClosed(true);
        shard.advanceMillis(outageMillis);

        shard.joinPlayer(shard.gatewayA, "missing").session.onClosed(false);
        TestConnection replacement = shard.joinPlayer(shard.gatewayB, "missing");
        shard.advanceMillis(900);
        replacement.sendAnswer(missing.prompt, 200);
        shard.advanceMillis(200);
        assertThat(shard.getJudgedRuling(1).outcome().getWinnerId()).isEqualTo("missing");
    }

    @Test
    void leaveBeforeAnyLaterRoundTripLeavesAWinner() {
        other.pongDelayMillis = 200;
        missing.session.onClosed(false);
        shard.advanceMillis(100);
        other.session.onClosed(true);

        assertOutageIsPresumed();
    }

    @Test
    void leaveSoonAfterALossLeavesAWinner() {
        missing.session.onClosed(false);
        shard.advanceMillis(250);
        other.session.onClosed(true);

        assertOtherWinsWithin(43_500);
    }

    @ParameterizedTest
    @ValueSource(ints = {500, 15_000, 21_000})
    void lostPlayerLeavesAWinnerDespiteFailoversAfterTheLastDeparture(int intervalMillis) {
        missing.session.onClosed(false);
        shard.advanceMillis(500);
        other.session.onPlannedClose(false);
        for (int failoverCount = 0; failoverCount < 2; failoverCount++) {
            shard.advanceMillis(intervalMillis);
            shard.failOver();
        }
        shard.advanceMillis(42_000 - 2 * intervalMillis);
        assertThat(shard.getJudgedRuling(1)).isNull();

        assertOtherWinsWithin(17_500); // Two allowances follow a failover if the primary hears no client.
    }

    @Test
    void endedSessionIsAwaitedForOneAllowanceAfterAFailover() {
        missing.session.onPlannedClose(false);
        other.session.onPlannedClose(false);
        shard.advanceMillis(500);
        shard.failOver();
        shard.advanceMillis(8600);
        assertThat(shard.getJudgedRuling(1)).isNull();

        assertOtherWinsWithin(1000);
    }

    @Test
    void joinWithdrawsTheLoggedDeparture() {
        missing.session.onClosed(false);
        shard.advanceMillis(2100);
        other.session.onClosed(true);
        shard.advanceMillis(1000);
        shard.joinPlayer(shard.gatewayA, "missing");
        shard.advanceMillis(300);
        shard.gatewayA.paused = true;
        shard.failOver();

        assertWaitHasStopped();
    }

    @Test
    void frozenPageShowsThatThePathWorks() {
        other.scriptDelayMillis = 600_000;
        missing.session.onClosed(false);

        assertOtherWinsWithin(16_400);
    }

    @Test
    void pageThatClosedLongBeforeTheOpeningIsNotAwaited() {
        missing.sendAnswer(400);
        shard.advanceMillis(100);
        other.session.onClosed(true);
        missing.session.onPlannedClose(false);
        shard.advanceMillis(12_000);
        shard.openQuestion(2, 5000);
        shard.advanceMillis(100);

        assertThat(shard.getJudgedRuling(2)).isNotNull();
    }

    @Test
    void lossOfTheLastClientIsPresumedToBeAnOutage() {
        other.session.onClosed(true);
        shard.advanceMillis(50);
        missing.session.onClosed(false);

        assertOutageIsPresumed();
    }

    @Test
    void leaveThatIsReplayedAfterALaterLossExplainsNothing() {
        shard.commitsHeld = true;
        other.session.onClosed(true);
        shard.advanceMillis(50);
        missing.session.onClosed(false);
        shard.advanceMillis(1000);
        shard.failOver();

        assertWaitHasStopped();
    }

    @Test
    void normalCloseJustAfterALossLeavesAPresumedOutage() {
        missing.session.onClosed(false);
        shard.advanceMillis(300);
        other.session.onNormalClose();

        assertOutageIsPresumed();
    }

    @Test
    void leaveDuringAStallOfTheDownlinkLeavesAPresumedOutage() {
        missing.session.onClosed(false);
        other.silent = true;
        shard.advanceMillis(3000);
        other.session.onClosed(true);

        assertOutageIsPresumed();
    }

    @ParameterizedTest
    @MethodSource("listDepartures")
    void departureBeforeItsOwnSilenceIsDetectedLeavesAPresumedOutage(Consumer<PlayerSession> departure) {
        missing.silent = true;
        other.silent = true;
        shard.advanceMillis(1000);
        departure.accept(other.session);

        assertOutageIsPresumed();
    }

    @Test
    void lastClientThatFallsSilentIsPresumedToBeInAnOutage() {
        other.session.onClosed(true);
        shard.advanceMillis(100);
        missing.silent = true;

        assertOutageIsPresumed();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 4, 6})
    void lateFailoversAfterTheLastDepartureLeaveAWinner(int failoverCount) {
        missing.session.onClosed(false);
        shard.advanceMillis(500);
        other.session.onClosed(true);
        shard.advanceMillis(28_000);
        for (int index = 0; index < failoverCount; index++) {
            shard.advanceMillis(12_000);
            shard.failOver();
        }

        assertOtherWinsWithin(100);
    }

    private void assertOtherWinsWithin(int durationMillis) {
        shard.advanceMillis(durationMillis);
        assertThat(shard.getJudgedRuling(1)).isNotNull();
        assertThat(shard.getJudgedRuling(1).outcome().getWinnerId()).isEqualTo("other");
    }

    @Test
    void joinWithoutARoundTripDoesNotEndAnOutage() {
        missing.session.onClosed(false);
        other.session.onClosed(false);
        shard.advanceMillis(3000);
        TestConnection held = new TestConnection(shard);
        held.silent = true;
        held.session = shard.gatewayB.core.joinPlayer(held, ShardFixture.ROOM, "other", "session-1");

        assertWaitHasStopped();
    }

    @Test
    void pongThatWaitedInAPausedGatewayDoesNotEndAnOutage() {
        long arrivedAt = shard.now;
        other.silent = true;
        shard.gatewayA.paused = true;
        missing.session.onClosed(false);
        shard.advanceMillis(5000);
        other.session.onPong(other.pingCount, arrivedAt, shard.now);
        shard.gatewayA.paused = false;
        shard.advanceMillis(100);

        assertThat(shard.gatewayA.silenceMonitor.getLastRoundTripAt()).isEqualTo(arrivedAt);
    }

    @Test
    void failoverBeforeAnOutageIsDetectedIsNoDeparture() {
        missing.silent = true;
        other.silent = true;
        shard.advanceMillis(3000);
        missing.session.onClosed(false);
        shard.gatewayA.paused = true;
        shard.failOver();

        assertWaitHasStopped();
    }

    private void assertOutageIsPresumed() {
        shard.advanceMillis(39_000);
        assertThat(shard.getJudgedRuling(1)).isNull();
        assertOtherWinsWithin(5000);
        var header = shard.getJudgedRuling(1).header();
        assertThat(header.summary().closeReason()).isEqualTo(CloseEvidence.Reason.UNCONFIRMED);
        assertThat(header.summary().winnerVerified()).isFalse();
        assertThat(header.evidence().missingCount()).isPositive();
    }

    private void assertWaitHasStopped() {
        shard.advanceMillis(50_000);
        assertThat(shard.getJudgedRuling(1)).isNull();
    }
}
