package io.fairbuzz.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.archive.QuestionOutcome;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.model.QuestionSettings;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BuzzerModeTest {
    final ShardFixture shard = new ShardFixture();

    @Test
    void jitterDoesNotFlagAWinnerWithoutACloseRival() {
        var winner = shard.joinPlayer(shard.gatewayA, "winner");
        var idle = shard.joinPlayer(shard.gatewayA, "idle");
        openBuzzerQuestion(0);
        shard.runAfter(420, () -> winner.sendAnswer(300));
        shard.advanceMillis(2900);

        assertThat(idle.frames).contains("cutoff 1300");
        assertThat(idle.ruling.summary().cutoffMicros()).isEqualTo(300_000);
        assertOutcome("winner", false, true);
    }

    @ParameterizedTest
    @CsvSource({"645, true, false", "650, false, true"})
    void answerPastTheCutoffIsTheRunnerUp(int rivalMillis, boolean expectedFlagged, boolean expectedVerified) {
        var script = shard.joinPlayer(shard.gatewayA, "script");
        var honest = shard.joinPlayer(shard.gatewayA, "honest");
        openBuzzerQuestion(0);
        shard.runAfter(700, () -> script.sendAnswer(110));
        shard.runAfter(rivalMillis, () -> honest.sendAnswer(rivalMillis));
        shard.advanceMillis(1000);

        assertThat(honest.frames).endsWith("ruling 1 winner=script UNRANKED");
        assertOutcome("script", expectedFlagged, expectedVerified);
        shard.judgeQuestion("script");
        assertThat(assertOutcome("honest", false, true).winner().rank()).isEqualTo(2);
        shard.judgeQuestion("honest");
        assertOutcome(null, false, false);
    }

    @Test
    void collectionEndsOneSecondAfterTheLeadingReaction() {
        var script = shard.joinPlayer(shard.gatewayA, "script");
        var idle = shard.joinPlayer(shard.gatewayA, "idle");
        script.answersControlPings = false;
        openBuzzerQuestion(0);
        shard.runAfter(1500, () -> script.sendAnswer(110));
        shard.advanceMillis(3000);

        assertThat(idle.frames).contains("cutoff 1110");
        assertOutcome("script", true, false);
    }

    @ParameterizedTest
    @CsvSource({"1110, false, false", "1200, false, true", "1900, false, true", "1900, true, true"})
    void successorPastTheCollectionLimitIsFlagged(int reactionMillis, boolean erased, boolean expectedFlagged) {
        var script = shard.joinPlayer(shard.gatewayA, "script");
        var successor = shard.joinPlayer(shard.gatewayA, "successor");
        openBuzzerQuestion(0);
        shard.runAfter(110, () -> script.sendAnswer(110));
        shard.runAfter(reactionMillis, () -> successor.sendAnswer(reactionMillis));
        shard.advanceMillis(2000);
        if (erased) {
            shard.submitRequest(new HostRequest.ErasePlayer(ShardFixture.ROOM, "successor"));
            shard.advanceMillis(100);
        }
        shard.judgeQuestion("script");

        assertOutcome("successor", expectedFlagged, !expectedFlagged);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void playerWithinOneSecondSucceedsDisqualifiedBots(boolean restarts) {
        var firstBot = shard.joinPlayer(shard.gatewayA, "firstBot");
        var secondBot = shard.joinPlayer(shard.gatewayA, "secondBot");
        var honest = shard.joinPlayer(shard.gatewayB, "honest");
        openBuzzerQuestion(0);
        shard.runAfter(110, () -> firstBot.sendAnswer(110));
        shard.runAfter(120, () -> secondBot.sendAnswer(120));
        shard.advanceMillis(150);
        if (restarts) {
            shard.restartFromSnapshot();
        }
        shard.advanceMillis(850);
        assertThat(honest.frames).endsWith("prompt 1", "cutoff 1110");

        honest.sendAnswer(1000);
        shard.advanceMillis(100);
        shard.judgeQuestion("firstBot");
        shard.judgeQuestion("secondBot");
        assertOutcome("honest", false, true);
    }

    @ParameterizedTest
    @ValueSource(ints = {300, 1000, 4000})
    void answerAfterADisqualificationLowersNoCutoff(int restartMillis) {
        var script = shard.joinPlayer(shard.gatewayA, "script");
        var honest = shard.joinPlayer(shard.gatewayA, "honest");
        openBuzzerQuestion(0);
        shard.judgeQuestion("script");
        shard.runAfter(700, () -> script.sendAnswer(110));
        shard.runAfter(3500, () -> honest.sendAnswer(3500));
        shard.advanceMillis(restartMillis);
        shard.restartFromSnapshot();
        shard.advanceMillis(4000);

        assertThat(honest.frames).noneMatch(frame -> frame.startsWith("cutoff"));
        assertThat(honest.ruling.summary().cutoffMicros()).isEqualTo(3_500_000);
        assertOutcome("honest", false, true);
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "2000, 0", "0, 300", "0, 800"})
    void answerThatTheCutoffFrameTriggersIsFlagged(int trailingMillis, int queuedMillis) {
        var honest = shard.joinPlayer(shard.gatewayA, "honest");
        var script = shard.joinPlayer(shard.gatewayB, "script");
        shard.gatewayB.promptsHeld = queuedMillis > 0;
        openBuzzerQuestion(trailingMillis);
        shard.runAfter(queuedMillis, () -> shard.gatewayB.promptsHeld = false);
        shard.runAfter(400, () -> honest.sendAnswer(400));
        shard.advanceMillis(queuedMillis + 495);
        assertThat(script.frames).endsWith("prompt 1");
        shard.advanceMillis(10);
        assertThat(script.frames.getLast()).startsWith("cutoff");
        script.sendAnswer(399);
        shard.advanceMillis(100);

        assertOutcome("script", true, false);
    }

    @Test
    void cutoffEchoIsFlaggedOnASlowLinkThatIsFasterThanUsual() {
        var honest = shard.joinPlayer(shard.gatewayA, "honest");
        var script = new TestConnection(shard);
        script.pongDelayMillis = 900;
        script.session = shard.gatewayB.core.joinPlayer(script, ShardFixture.ROOM, "script", "session-1");
        shard.advanceMillis(6000);
        openBuzzerQuestion(0);
        shard.runAfter(400, () -> honest.sendAnswer(400));
        while (!script.frames.getLast().startsWith("cutoff")) {
            shard.advanceMillis(5);
        }

        shard.advanceMillis(800);
        script.sendAnswer(399);
        shard.advanceMillis(100);

        assertOutcome("script", true, false);
    }

    @Test
    void cutoffFrameOfAStandbyIsHeldFromItsOwnPrompt() {
        var honest = shard.joinPlayer(shard.gatewayB, "honest");
        var main = shard.joinPlayer(shard.gatewayA, "script");
        var standby = shard.joinStandby(shard.gatewayB, "script");
        shard.advanceMillis(6000);
        main.silent = true;
        openBuzzerQuestion(0);
        shard.runAfter(150, () -> honest.sendAnswer(150));
        for (int step = 0; step < 1000 && !standby.frames.contains("prompt 1"); step++) {
            shard.advanceMillis(5);
        }

        shard.advanceMillis(240);
        assertThat(standby.frames).endsWith("prompt 1");
        shard.advanceMillis(20);
        assertThat(standby.frames).endsWith("cutoff 1150");
    }

    private void openBuzzerQuestion(long trailingMillis) {
        var closeAfter = new QuestionSettings.CloseAfter(1, trailingMillis * 1000);
        shard.openQuestion(1, new QuestionSettings("1", 5_000_000, 100_000, null, closeAfter, List.of(), "00"));
    }

    private QuestionOutcome assertOutcome(String expectedWinner, boolean expectedFlagged, boolean expectedVerified) {
        QuestionOutcome outcome = shard.getJudgedRuling(1).outcome();
        assertThat(outcome.getWinnerId()).isEqualTo(expectedWinner);
        assertThat(!outcome.getWinnerFlags().isEmpty()).as("flagged").isEqualTo(expectedFlagged);
        assertThat(outcome.winnerVerified()).as("verified").isEqualTo(expectedVerified);
        return outcome;
    }
}
