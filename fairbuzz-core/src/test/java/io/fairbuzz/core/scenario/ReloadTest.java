package io.fairbuzz.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.model.Durations;
import io.fairbuzz.core.model.QuestionSettings;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A page that closes is awaited for one reload, and its successor times from its first prompt. */
class ReloadTest {
    final ShardFixture shard = new ShardFixture();
    final TestConnection page = shard.joinPlayer(shard.gatewayA, "player");
    final TestConnection other = shard.joinPlayer(shard.gatewayB, "other");

    ReloadTest() {
        shard.advanceMillis(5000);
    }

    @Test
    void endedSessionIsAwaitedForOneJoinOnTheSlowestLink() {
        page.session.onPlannedClose(false);
        shard.openQuestion(1, 600);
        shard.advanceMillis(300);
        other.sendAnswer(300);
        shard.advanceMillis(4290);
        assertThat(other.ruling).isNull();
        shard.advanceMillis(150);
        assertThat(other.ruling).isNotNull();
    }

    @Test
    void closedPageIsAwaitedDespiteANewerAbandonedConnection() {
        shard.joinPlayer(shard.gatewayB, "player").silent = true;
        shard.advanceMillis(20_000);
        shard.openQuestion(1, 5000);
        shard.advanceMillis(300);
        other.sendAnswer(300);
        page.session.onPlannedClose(false);
        shard.advanceMillis(4000);
        assertThat(other.ruling).isNull();
    }

    @Test
    void fallingCutoffShortensTheWaitForAClosedPage() {
        page.session.onPlannedClose(false);
        var closeAfter = new QuestionSettings.CloseAfter(1, 100_000);
        shard.openQuestion(1, new QuestionSettings("1", 60_000_000, 0, null, closeAfter, List.of(), "00"));
        shard.advanceMillis(300);
        other.sendAnswer(300);
        shard.advanceMillis(4430);
        assertThat(other.ruling).isNotNull();
    }

    @ParameterizedTest
    @ValueSource(ints = {6000, 55_000})
    void reloadIsAwaitedDuringAStallOfEveryConnection(int stallMillis) {
        TestConnection neighbor = shard.joinPlayer(shard.gatewayB, "neighbor");
        shard.advanceMillis(5000);
        page.session.onPageUnloaded();
        shard.openQuestion(1, 600);
        shard.advanceMillis(300);
        other.sendAnswer(300);
        neighbor.sendAnswer(300);
        shard.advanceMillis(100);
        other.silent = true;
        neighbor.silent = true;
        shard.advanceMillis(stallMillis);

        assertThat(shard.getJudgedRuling(1)).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reloadIsAwaitedDuringTheRestartOfAProxy(boolean resetsEveryConnection) {
        page.session.onPageUnloaded();
        shard.openQuestion(1, 600);
        shard.advanceMillis(300);
        other.sendAnswer(300);
        shard.advanceMillis(1000);
        if (resetsEveryConnection) {
            other.session.onClosed(false);
        } else {
            shard.joinPlayer(shard.gatewayA, "neighbor1").session.onGoingAway();
            shard.joinPlayer(shard.gatewayA, "neighbor2").session.onGoingAway();
        }
        shard.advanceMillis(resetsEveryConnection ? 39_000 : 14_000);
        TestConnection reloaded = joinSession("session-2");
        shard.advanceMillis(200);
        assertThat(shard.getJudgedRuling(1)).isNull();

        reloaded.sendAnswer(200);
        shard.advanceMillis(200);
        assertThat(shard.getJudgedRuling(1).outcome().getWinnerId()).isEqualTo("player");
    }

    @Test
    void reloadIsAwaitedIfThePrimaryFreezesAfterTheLastDeparture() {
        unloadAndOpenQuestion();
        other.session.onPageUnloaded();
        shard.advanceMillis(500);
        shard.peerUnresponsive = true;
        shard.failOver();
        shard.advanceMillis(15_000);

        assertThat(shard.getJudgedRuling(1)).isNull();
    }

    @Test
    void playerWhoLeavesBetweenResetsIsNoMassDisconnect() {
        unloadAndOpenQuestion();
        shard.advanceMillis(500);
        for (int resetCount = 0; resetCount < 35; resetCount++) {
            shard.joinPlayer(shard.gatewayA, "looping").session.onClosed(false);
            TestConnection leaving = shard.joinPlayer(shard.gatewayA, "looping");
            shard.advanceMillis(100);
            leaving.session.onClosed(true);
            shard.advanceMillis(100);
        }

        assertThat(other.ruling).isNotNull();
    }

    private void unloadAndOpenQuestion() {
        page.session.onPageUnloaded();
        shard.openQuestion(1, 600);
        shard.advanceMillis(300);
        other.sendAnswer(300);
        shard.advanceMillis(200);
    }

    @Test
    void resetOfTheLastConnectionAfterAnUnloadLeavesAWinner() {
        page.session.onPageUnloaded();
        shard.openQuestion(1, 600);
        shard.advanceMillis(300);
        other.sendAnswer(300);
        shard.advanceMillis(1000);
        other.session.onClosed(false);
        shard.advanceMillis(70_000);

        String winnerId = shard.getJudgedRuling(1).outcome().getWinnerId();
        assertThat(winnerId).isEqualTo("other");
        assertThat(shard.getJudgedRuling(1).header().summary().winnerVerified()).isFalse();
    }

    @Test
    void closeDoesNotShortenTheWaitForALostPlayer() {
        shard.openQuestion(1, 600);
        page.session.onClosed(false);
        shard.advanceMillis(300);
        other.sendAnswer(300);
        shard.joinPlayer(shard.gatewayA, "player").session.onPlannedClose(false);
        shard.advanceMillis(7500);
        assertThat(other.ruling).isNull();
    }

    @Test
    void completedMoveStartsNoReconnectAllowance() {
        shard.joinPlayer(shard.gatewayB, "player").scriptDelayMillis = 600_000;
        shard.advanceMillis(100);
        page.session.onPlannedClose(true);
        shard.openQuestion(1, 600);
        shard.advanceMillis(300);
        other.sendAnswer(300);
        shard.advanceMillis(2300);
        assertThat(other.ruling).isNotNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyTheFirstPromptedSessionTimesFromItsPrompt(boolean failsOver) {
        Runnable advance = () -> {
            shard.advanceMillis(1000);
            if (failsOver) {
                shard.failOver();
            }
            shard.advanceMillis(1000);
        };
        page.session.onPlannedClose(false);
        shard.advanceMillis(100);
        shard.openQuestion(1, 10_000);
        advance.run();
        var first = joinSession("session-2");
        assertThat(first.frames).containsExactly("welcome", "prompt 1");
        assertThat(first.elapsedMicros).isEqualTo(Durations.UNKNOWN);

        first.session.onPlannedClose(false);
        advance.run();
        assertThat(joinSession("session-3").elapsedMicros).isGreaterThanOrEqualTo(4_000_000);
    }

    @Test
    void reloadedWinnerIsNotVerified() {
        page.session.onPlannedClose(false);
        shard.advanceMillis(100);
        shard.openQuestion(1, 10_000);
        shard.advanceMillis(400);
        other.sendAnswer(400);
        shard.advanceMillis(2000);
        var reloaded = joinSession("session-2");
        shard.advanceMillis(250);
        reloaded.sendAnswer(250);
        shard.advanceMillis(100);
        assertThat(other.ruling.summary().winner()).isEqualTo("player");
        assertThat(other.ruling.summary().winnerVerified()).isFalse();
    }

    private TestConnection joinSession(String sessionId) {
        return shard.joinPlayer(shard.gatewayB, "player", sessionId);
    }
}
