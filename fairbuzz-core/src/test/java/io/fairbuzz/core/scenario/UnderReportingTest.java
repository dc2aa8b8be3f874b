package io.fairbuzz.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.model.RankingEntry;
import io.fairbuzz.core.model.RefusalReason;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A page script reports 150 ms against an honest 400 ms. Its true reaction is more than 100 ms slower than that. */
class UnderReportingTest {
    enum Strategy {
        FIRST_ANSWER,
        DELAYED_TEXT_PONGS,
        LEAVE_BEFORE_QUESTION,
        LEAVE_DURING_QUESTION,
        RECONNECT,
        RELOAD,
        SECOND_CONNECTION,
        /** The prompt is read on one connection, and answered on another that got it later. */
        HEDGE_ON_SLOW_GATEWAY,
        JOIN_AHEAD_OF_SLOW_GATEWAY,
        JOIN_AHEAD_OF_SLOW_GATEWAY_AND_FAILOVER,
        SIMULATED_OUTAGE,
        RECONNECT_AND_FAILOVER,
        RECONNECT_AND_RESTART
    }

    final ShardFixture shard = new ShardFixture();
    final TestConnection honest = shard.joinPlayer(shard.gatewayB, "honest");

    @ParameterizedTest
    @CsvSource({"80, 3500, true", "400, 3500, false", "80, 6000, false"})
    void spikesAfterAFastJoinNeedLongerToBecomeUsual(int joinMillis, int spikeMillis, boolean expectedFlagged) {
        var script = new TestConnection(shard);
        script.pongDelayMillis = 400;
        shard.advanceMillis(joinMillis);
        script.session = shard.gatewayA.core.joinPlayer(script, ShardFixture.ROOM, "script", "session-1");
        shard.advanceMillis(spikeMillis);

        shard.openQuestion(1, 1000);
        shard.runAfter(200, () -> honest.sendAnswer(200));
        shard.runAfter(550, () -> script.sendAnswer(150));
        shard.advanceMillis(700);

        assertThat(!honest.ruling.winner().flags().isEmpty()).isEqualTo(expectedFlagged);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 300, 3000, 6000})
    void spikeThatHasEndedExplainsNothingAfterADelayedJoin(int waitMillis) {
        TestConnection script = joinSlowScript(900);
        shard.advanceMillis(1900);
        script.pongDelayMillis = 80;
        shard.advanceMillis(waitMillis);
        shard.openQuestion(1, 5000);
        shard.runAfter(400, () -> honest.sendAnswer(400));
        shard.runAfter(800 + 80, () -> script.sendAnswer(200));
        shard.advanceMillis(1000);

        assertThat(honest.ruling.winner().flags()).containsExactly("unexplained_delay");
    }

    /** The schedule of simulation seed 28042132: every sample before the prompt is from the slow end of a link's jitter. */
    @Test
    void highFirstSamplesOfASlowLinkHideNoUnderstatement() {
        TestConnection script = joinSlowScript(875);
        shard.advanceMillis(7000);
        script.pongDelayMillis = 815;
        shard.openQuestion(1, 700);
        shard.runAfter(300, () -> honest.sendAnswer(300));
        shard.runAfter(405 + 815, () -> script.sendAnswer(200));
        shard.advanceMillis(1500);

        assertThat(honest.ruling.winner().flags()).containsExactly("unexplained_delay");
    }

    @ParameterizedTest
    @CsvSource({
        "10, stays, true",
        "10, closes, true",
        "10, failsOver, true",
        "10, joinsLater, true",
        "290, stays, false"
    })
    void fastestPromptedConnectionLimitsTheUsualRoundTrip(int nearMillis, String variant, boolean expectedFlagged) {
        TestConnection distant = joinSlowScript(300);
        shard.advanceMillis(8000);
        var near = new TestConnection(shard);
        near.pongDelayMillis = nearMillis;
        Runnable joinNear =
                () -> near.session = shard.gatewayB.core.joinPlayer(near, ShardFixture.ROOM, "script", "session-1");
        if (variant.equals("joinsLater")) {
            shard.runAfter(505, joinNear);
        } else {
            joinNear.run();
        }
        shard.advanceMillis(500);
        shard.openQuestion(1, 1000);
        if (variant.equals("closes")) {
            shard.runAfter(20, () -> near.session.onClosed(false));
        } else if (variant.equals("failsOver")) {
            shard.runAfter(20, shard::failOver);
        }
        shard.runAfter(400, () -> honest.sendAnswer(400));
        shard.runAfter(390 + 310, () -> distant.sendAnswer(390));
        shard.advanceMillis(1000);

        assertThat(honest.ruling.summary().winner()).isEqualTo("script");
        assertThat(!honest.ruling.winner().flags().isEmpty()).isEqualTo(expectedFlagged);
    }

    /** Delays the join by one round trip, and the text pongs and {@code displayed} frames so that they limit nothing. */
    private TestConnection joinSlowScript(int roundTripMillis) {
        var script = new TestConnection(shard);
        script.pongDelayMillis = roundTripMillis;
        script.scriptDelayMillis = 900;
        shard.advanceMillis(roundTripMillis);
        script.session = shard.gatewayA.core.joinPlayer(script, ShardFixture.ROOM, "script", "session-1");
        return script;
    }

    static Stream<Arguments> listCases() {
        return Stream.of(Strategy.values())
                .flatMap(strategy -> Stream.of(505, 1200, 2500).map(millis -> Arguments.of(strategy, millis)));
    }

    @ParameterizedTest
    @MethodSource("listCases")
    void falseWinIsRefusedOrFlaggedAndNeverVerified(Strategy strategy, int trueReactionMillis) {
        var script = prepareScript(strategy);
        shard.openQuestion(1, 5000);
        long answerAt = shard.now + trueReactionMillis * 1000L;
        if (strategy.name().startsWith("JOIN_AHEAD")) {
            shard.joinPlayer(shard.gatewayB, "script").session.onClosed(false);
        }
        shard.advanceMillis((answerAt - shard.now) / 1000 - 200);
        script = evadeDetection(strategy, script);
        shard.advanceMillis((answerAt - shard.now) / 1000);
        script.sendAnswer(150);
        shard.advanceMillis(100);
        honest.session.onAnswer(1, honest.prompt.stamp(), 400_000, null, shard.now, shard.now);
        shard.advanceMillis(100);

        var refusal = shard.getAnswer(1, "script").judged().refusal();
        if (refusal == null) {
            assertThat(honest.ruling.top()).extracting(RankingEntry::playerId).containsExactly("script", "honest");
            assertThat(honest.ruling.top().getFirst().flags()).isNotEmpty();
            assertThat(honest.ruling.summary().winnerVerified()).isFalse();
        } else {
            assertThat(refusal).isEqualTo(RefusalReason.EXCESSIVE_DELAY);
        }
    }

    @Test
    void controlPongLongAfterTheReportedReactionDisprovesIt() {
        var script = shard.joinPlayer(shard.gatewayA, "script");
        shard.openQuestion(1, 5000);

        shard.advanceMillis(2500);
        script.sendAnswer(150);
        shard.advanceMillis(100);

        assertThat(script.frames).endsWith("refusal EXCESSIVE_DELAY");
        assertThat(shard.getAnswer(1, "script").judged().evidence().probes().holdMicros())
                .isBetween(1_400_000L, 2_100_000L);
    }

    @ParameterizedTest
    @CsvSource({"false, refusal EXCESSIVE_DELAY", "true, receipt 150"})
    void delayAloneRefusesOnlyWithoutADisturbance(boolean paused, String expectedReply) {
        honest.answersControlPings = false;
        shard.advanceMillis(5000);
        shard.openQuestion(1, 5000);
        shard.now += paused ? 60_000 : 0;
        shard.advanceMillis(3200);
        honest.sendAnswer(150);
        shard.advanceMillis(100);

        assertThat(honest.frames).contains(expectedReply);
    }

    @ParameterizedTest
    @CsvSource({"15, true", "900, false"})
    void honestWinnerOfACloseRaceIsNotFlagged(int roundTripMillis, boolean expectedVerified) {
        var winner = shard.joinPlayer(shard.gatewayA, "winner");
        winner.pongDelayMillis = roundTripMillis;
        shard.advanceMillis(120_000);
        shard.openQuestion(1, 600);
        shard.runAfter(251, () -> honest.sendAnswer(251));
        shard.runAfter(250 + roundTripMillis, () -> winner.sendAnswer(250));
        shard.advanceMillis(1200);

        assertThat(honest.ruling.summary().winner()).isEqualTo("winner");
        assertThat(honest.ruling.top().getFirst().flags()).isEmpty();
        assertThat(honest.ruling.summary().winnerVerified()).isEqualTo(expectedVerified);
    }

    @Test
    void pauseDoesNotLowerTheUsualRoundTrip() {
        honest.pongDelayMillis = 900;
        shard.advanceMillis(120_000);
        honest.silent = true;
        shard.openQuestion(1, 5000);
        shard.advanceMillis(2100);
        long pausedAt = shard.now;
        shard.now += 900_000;
        honest.session.onControlPong(honest.controlPingId, pausedAt, shard.now);
        honest.sendAnswer(2100);
        shard.advanceMillis(100);

        assertThat(shard.getAnswer(1, "honest").judged().evidence().probes().usualRoundTripMicros())
                .isEqualTo(900_000);
    }

    /** The client has read the prompt on another connection, and acknowledges it on both. */
    @ParameterizedTest
    @CsvSource({"1000, false", "150, true"})
    void earlyDisplayOfADelayedPromptDoesNotLowerTheUsualRoundTrip(int delayMillis, boolean paused) {
        TestConnection delayed = shard.joinPlayer(shard.gatewayA, "player");
        delayed.pongDelayMillis = 80;
        shard.advanceMillis(150_000);
        shard.gatewayA.promptsHeld = true;
        shard.gatewayA.paused = paused;
        shard.openQuestion(1, 5000);
        shard.advanceMillis(delayMillis);
        shard.gatewayA.paused = false;
        shard.gatewayA.promptsHeld = false;
        shard.advanceMillis(5);
        delayed.session.onDisplayed(1, shard.now, shard.now);
        shard.advanceMillis(400);
        delayed.sendAnswer(300);
        shard.advanceMillis(200);

        assertThat(shard.getAnswer(1, "player").judged().evidence().probes().usualRoundTripMicros())
                .isEqualTo(80_000);
    }

    @Test
    void fastTextPongLowersAStaleUsualRoundTrip() {
        honest.pongDelayMillis = 700;
        shard.advanceMillis(120_000);
        honest.pongDelayMillis = 15;
        honest.answersControlPings = false;
        shard.advanceMillis(4000);
        shard.openQuestion(1, 5000);
        shard.advanceMillis(500);
        honest.sendAnswer(150);
        shard.advanceMillis(100);

        assertThat(shard.getAnswer(1, "honest").judged().evidence().unexplainedDelayMillis())
                .isGreaterThan(290);
    }

    @Test
    void fastDisplayLowersAStaleUsualRoundTripOfAPlayerWithTwoConnections() {
        var connections = Stream.of(shard.gatewayA, shard.gatewayB)
                .map(gateway -> shard.joinPlayer(gateway, "script"))
                .toList();
        connections.forEach(connection -> connection.pongDelayMillis = 150);
        shard.advanceMillis(121_000);
        connections.forEach(connection -> connection.pongDelayMillis = 15);
        shard.openQuestion(1, 700);
        shard.runAfter(184, () -> honest.sendAnswer(184));
        shard.runAfter(295 + 15, () -> connections.getFirst().sendAnswer(148));
        shard.advanceMillis(500);

        assertThat(honest.ruling.summary().winner()).isEqualTo("script");
        assertThat(honest.ruling.top().getFirst().flags()).containsExactly("unexplained_delay");
    }

    private TestConnection prepareScript(Strategy strategy) {
        // The honest answer is sent last, to keep the question open, and so must not be disproved.
        honest.answersControlPings = false;
        var script = shard.joinPlayer(shard.gatewayA, "script");
        script.scriptDelayMillis = strategy == Strategy.DELAYED_TEXT_PONGS ? 900 : 0;
        shard.advanceMillis(10_000);
        switch (strategy) {
            case LEAVE_BEFORE_QUESTION -> script = replaceConnection(script, true, "session-2");
            case HEDGE_ON_SLOW_GATEWAY -> shard.joinPlayer(shard.gatewayB, "script");
            case SIMULATED_OUTAGE -> {
                script.silent = true;
                shard.joinSpectators(shard.gatewayA, 3).forEach(connection -> connection.silent = true);
            }
            default -> {}
        }
        shard.gatewayA.promptsHeld = strategy.name().contains("SLOW_GATEWAY");
        return script;
    }

    private TestConnection evadeDetection(Strategy strategy, TestConnection script) {
        shard.gatewayA.promptsHeld = false;
        shard.advanceMillis(0);
        if (strategy.name().endsWith("FAILOVER")) {
            shard.failOver();
        } else if (strategy == Strategy.RECONNECT_AND_RESTART) {
            shard.restartFromSnapshot();
        }
        return switch (strategy) {
            case LEAVE_DURING_QUESTION -> replaceConnection(script, true, "session-1");
            case RECONNECT, RECONNECT_AND_FAILOVER, RECONNECT_AND_RESTART ->
                replaceConnection(script, false, "session-1");
            case RELOAD -> replaceConnection(script, false, "session-2");
            case SECOND_CONNECTION -> shard.joinPlayer(shard.gatewayB, "script");
            default -> script;
        };
    }

    private TestConnection replaceConnection(TestConnection connection, boolean leaving, String sessionId) {
        connection.session.onClosed(leaving);
        return shard.joinPlayer(shard.gatewayA, "script", sessionId);
    }
}
