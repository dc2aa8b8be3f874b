package io.fairbuzz.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.archive.LateWinner;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.model.CloseEvidence;
import io.fairbuzz.core.model.QuestionSettings;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Question 1 reaches the wall-time limit with reactions of 300 and 500 ms, and without the player "late". */
class IncompleteRulingTest {
    private final ShardFixture shard = new ShardFixture();
    private final TestConnection late = shard.joinPlayer(shard.gatewayA, "late");
    private final TestConnection first = shard.joinPlayer(shard.gatewayB, "first");
    private final TestConnection second = shard.joinPlayer(shard.gatewayB, "second");

    @ParameterizedTest
    @CsvSource({"true, 250, 1", "true, 400, 0", "false, 250, 1", "false, 400, 0"})
    void lateWinnerMustBeatEveryAcceptedAnswer(boolean isBuzzer, int reactionMillis, int expectedCount) {
        reachTimeLimit(isBuzzer);
        sendLateAnswer(reactionMillis);

        assertThat(shard.getJudgedRuling(1).lateWinners()).hasSize(expectedCount);
        assertThat(shard.lateWinnerCount).isEqualTo(expectedCount);
    }

    @Test
    void disqualificationReportsALateAnswerThatBeatsTheRest() {
        reachTimeLimit(true);
        sendLateAnswer(400);
        assertThat(shard.getJudgedRuling(1).lateWinners()).isEmpty();

        shard.judgeQuestion("first");

        assertThat(shard.getJudgedRuling(1).lateWinners()).containsExactly(new LateWinner("late", 400_000));
        assertThat(shard.getJudgedRuling(1).outcome().winner()).isNull();
    }

    @Test
    void erasureRemovesAnUnrankedAnswer() {
        reachTimeLimit(true);
        erasePlayer("second");

        assertThat(shard.getAnswer(1, "second").judged()).isNull();
        shard.judgeQuestion("first");
        assertThat(shard.getJudgedRuling(1).outcome().getWinnerId()).isNull();
    }

    @ParameterizedTest
    @CsvSource({"true, 250, 1", "true, 400, 0", "false, 250, 1", "false, 400, 0"})
    void erasureChangesNoLateWinner(boolean isBuzzer, int reactionMillis, int expectedCount) {
        reachTimeLimit(isBuzzer);
        erasePlayer("first");
        sendLateAnswer(reactionMillis);

        assertThat(shard.getJudgedRuling(1).lateWinners()).hasSize(expectedCount);
        assertThat(shard.getAnswer(1, "first").judged()).isNull();
    }

    @ParameterizedTest
    @CsvSource({"first, 1", "second, 0"})
    void erasedAnswerCountsUnlessItWasDisqualified(String disqualifiedId, int expectedCount) {
        reachTimeLimit(true);
        shard.judgeQuestion(disqualifiedId);
        erasePlayer("first");
        sendLateAnswer(400);

        assertThat(shard.getJudgedRuling(1).lateWinners()).hasSize(expectedCount);
    }

    @Test
    void disqualificationAfterAnErasureReportsNoSlowerAnswer() {
        reachTimeLimit(true);
        sendLateAnswer(400);
        erasePlayer("first");
        shard.judgeQuestion("second");

        assertThat(shard.getJudgedRuling(1).lateWinners()).isEmpty();
    }

    private void erasePlayer(String playerId) {
        shard.submitRequest(new HostRequest.ErasePlayer(ShardFixture.ROOM, playerId));
        shard.advanceMillis(200);
    }

    private void reachTimeLimit(boolean isBuzzer) {
        var closeAfter = isBuzzer ? new QuestionSettings.CloseAfter(1, 0) : null;
        shard.openQuestion(1, new QuestionSettings("1", 600_000, 0, null, closeAfter, List.of(), "00"));
        shard.advanceMillis(500);
        first.sendAnswer(300);
        second.sendAnswer(500);
        List.of(late, first, second).forEach(connection -> connection.session.onClosed(false));
        shard.advanceMillis(64_000);
        shard.restartFromSnapshot();
        assertThat(shard.getJudgedRuling(1).header().summary().closeReason())
                .isEqualTo(CloseEvidence.Reason.TIME_LIMIT);
    }

    private void sendLateAnswer(int reactionMillis) {
        TestConnection reconnected = shard.joinPlayer(shard.gatewayA, "late");
        reconnected.sendAnswer(late.prompt, reactionMillis);
        shard.advanceMillis(2000);
        assertThat(reconnected.frames).contains("refusal LATE");
    }
}
