package io.fairbuzz.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fairbuzz.core.model.QuestionSettings;
import java.util.List;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

/** Each test's last assertion states the right behavior, and is expected to fail. */
class KnownTimingIssuesTest {
    final ShardFixture shard = new ShardFixture();
    final TestConnection player = shard.joinPlayer(shard.gatewayA, "player");

    /** Up to the answer, the server observes the same as on a link that stays slow. */
    @Test
    void spikeThatEndsJustBeforeTheAnswerExplainsNothing() {
        var script = new TestConnection(shard);
        script.pongDelayMillis = 900;
        shard.advanceMillis(900);
        script.session = shard.gatewayB.core.joinPlayer(script, ShardFixture.ROOM, "script", "session-1");
        shard.advanceMillis(500);
        shard.openQuestion(1, 5000);
        shard.runAfter(750, () -> player.sendAnswer(750));
        // The prompt takes 450 ms, the reaction 1,100 ms and the answer 40 ms.
        shard.runAfter(1590, () -> script.sendAnswer(700));
        shard.advanceMillis(1700);

        assertThat(player.ruling.summary().winnerVerified()).isFalse();
        expectFailure(() -> assertThat(player.ruling.winner().flags()).isNotEmpty());
    }

    /** Only a collection for the whole window would prevent the pass. */
    @Test
    void playerOverOneSecondSlowerThanABotMayAnswer() {
        TestConnection bot = shard.joinPlayer(shard.gatewayB, "bot");
        var closeAfter = new QuestionSettings.CloseAfter(1, 0);
        shard.openQuestion(1, new QuestionSettings("1", 5_000_000, 100_000, null, closeAfter, List.of(), "00"));
        shard.runAfter(110, () -> bot.sendAnswer(110));
        shard.advanceMillis(1500);

        expectFailure(() -> assertThat(player.frames).doesNotContain("cutoff 1110"));
    }

    /** The node refuses connections, no other sees the delayed one, and one missing player may have gone. */
    @Test
    void onlyMissingPlayerOfAFailedNodeIsAwaitedWhileAProxyDelaysTheJoin() {
        TestConnection slower = openQuestionWithSlowerAnswer();
        shard.gatewayA.paused = true;
        shard.advanceMillis(15_000);

        expectFailure(() -> assertThat(slower.ruling).isNull());
    }

    /** No node sees the delayed connections. */
    @Test
    void playerIsAwaitedWhileAProxyDelaysJoinsWithoutANodeFault() {
        TestConnection slower = openQuestionWithSlowerAnswer();
        player.session.onClosed(false);
        shard.advanceMillis(12_000);

        expectFailure(() -> assertThat(slower.ruling).isNull());
    }

    /** The server observes the same as if the missing players had gone. */
    @Test
    void playersOfAFailedNodeAreAwaitedWhileAProxyDelaysJoinsForFiftySeconds() {
        shard.joinPlayer(shard.gatewayA, "neighbor");
        TestConnection slower = openQuestionWithSlowerAnswer();
        shard.gatewayA.paused = true;
        shard.advanceMillis(50_000);

        expectFailure(() -> assertThat(slower.ruling).isNull());
    }

    /** One client could cause the same resets, so they lengthen no wait while another connection of the shard lasts. */
    @Test
    void playerIsAwaitedDuringRepeatedResetsOfTheirOnlyEndpoint() {
        TestConnection neighbor = shard.joinPlayer(shard.gatewayA, "neighbor");
        TestConnection slower = openQuestionWithSlowerAnswer();
        player.session.onClosed(false);
        for (int resetCount = 0; resetCount < 12; resetCount++) {
            neighbor.session.onClosed(false);
            neighbor = shard.joinPlayer(shard.gatewayA, "neighbor");
            shard.advanceMillis(2000);
        }

        expectFailure(() -> assertThat(slower.ruling).isNull());
    }

    /** A client that joined without {@code explicit_leave} leaves with the same frame. */
    @Test
    void normalCloseOfOneConnectionByAProxyKeepsTheSeat() {
        TestConnection slower = openQuestionWithSlowerAnswer();
        player.session.onNormalClose();
        shard.advanceMillis(1000);

        expectFailure(() -> assertThat(slower.ruling).isNull());
    }

    /** The server observes the same as after the crash of a proxy. */
    @Test
    void questionHasAWinnerAfterEveryClientOfTheShardExitsWithoutACloseFrame() {
        TestConnection slower = openQuestionWithSlowerAnswer();
        player.session.onClosed(false);
        slower.session.onClosed(false);
        shard.advanceMillis(64_000);

        String winnerId = shard.getJudgedRuling(1).outcome().getWinnerId();
        expectFailure(() -> assertThat(winnerId).isEqualTo("slower"));
    }

    /** The server observes the same as after the stop of a proxy. */
    @Test
    void questionHasAWinnerAfterEveryPageOfTheShardClosesAtOnce() {
        TestConnection slower = openQuestionWithSlowerAnswer();
        player.session.onGoingAway();
        slower.session.onGoingAway();
        shard.advanceMillis(64_000);

        String winnerId = shard.getJudgedRuling(1).outcome().getWinnerId();
        expectFailure(() -> assertThat(winnerId).isEqualTo("slower"));
    }

    /** The server observes the same as in the stall of every proxy. */
    @Test
    void questionHasAWinnerAfterEightPlayersLoseTheNetworkTogether() {
        List<TestConnection> neighbors = IntStream.range(0, 6)
                .mapToObj(index -> shard.joinPlayer(shard.gatewayA, "neighbor" + index))
                .toList();
        TestConnection slower = openQuestionWithSlowerAnswer();
        neighbors.forEach(neighbor -> neighbor.silent = true);
        player.silent = true;
        slower.silent = true;
        shard.advanceMillis(64_000);

        String winnerId = shard.getJudgedRuling(1).outcome().getWinnerId();
        expectFailure(() -> assertThat(winnerId).isEqualTo("slower"));
    }

    /** The server observes the same as when a proxy stops, and one of its two players reloads through another. */
    @Test
    void pageThatClosesDuringAnotherPagesReloadIsAwaitedForOneJoin() {
        TestConnection slower = openQuestionWithSlowerAnswer();
        player.session.onGoingAway();
        slower.session.onGoingAway();
        shard.advanceMillis(100);
        TestConnection reloaded = shard.joinPlayer(shard.gatewayB, "slower", "session-2");
        shard.advanceMillis(8700);

        expectFailure(() -> assertThat(reloaded.ruling).isNotNull());
    }

    /** The server observes the same as when a proxy stops before its node, and the other proxies delay its players. */
    @Test
    void pagesThatClosedAtOnceBeforeAFailoverAreAwaitedForAtMostTwoAllowances() {
        TestConnection neighbor = shard.joinPlayer(shard.gatewayA, "neighbor");
        TestConnection slower = openQuestionWithSlowerAnswer();
        player.session.onGoingAway();
        neighbor.session.onGoingAway();
        shard.advanceMillis(1000);
        shard.failOver();
        shard.advanceMillis(25_000);

        expectFailure(() -> assertThat(slower.ruling).isNotNull());
    }

    /** The server observes the same as when a proxy keeps stalling its clients, and holds the lost player's joins. */
    @Test
    void clientsThatKeepFallingSilentDoNotLengthenTheWaitForAnotherPlayer() {
        TestConnection slower = openQuestionWithSlowerAnswer();
        player.session.onClosed(false);
        for (int roundCount = 0; roundCount < 6; roundCount++) {
            List<TestConnection> spectators = shard.joinSpectators(shard.gatewayB, 2);
            spectators.forEach(spectator -> spectator.silent = true);
            shard.advanceMillis(5000);
        }

        expectFailure(() -> assertThat(slower.ruling).isNotNull());
    }

    /** No connection remains that could show the outage. */
    @Test
    void lostPlayerIsAwaitedDuringAnOutageOfFiftySecondsAfterTheLastDeparture() {
        TestConnection slower = openQuestionWithSlowerAnswer();
        player.session.onClosed(false);
        shard.advanceMillis(2100);
        slower.session.onClosed(true);
        shard.advanceMillis(50_000);

        expectFailure(() -> assertThat(shard.getJudgedRuling(1)).isNull());
    }

    private TestConnection openQuestionWithSlowerAnswer() {
        TestConnection slower = shard.joinPlayer(shard.gatewayB, "slower");
        shard.advanceMillis(5000);
        shard.openQuestion(1, 600);
        shard.advanceMillis(300);
        slower.sendAnswer(300);
        shard.advanceMillis(100);
        assertThat(slower.frames).endsWith("receipt 300");
        return slower;
    }

    static void expectFailure(ThrowingCallable assertion) {
        assertThatThrownBy(assertion, "the known issue is fixed; call the assertion directly")
                .isInstanceOf(AssertionError.class);
    }
}
