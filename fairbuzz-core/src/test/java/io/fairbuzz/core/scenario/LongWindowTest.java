package io.fairbuzz.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A fault late in a long answer window restarts waits that the wall-time limit does not cover. */
class LongWindowTest {
    final ShardFixture shard = new ShardFixture();
    final TestConnection leading = shard.joinPlayer(shard.gatewayB, "leading");

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void undecidedPlayerLeavesAWinner(boolean failsOver) {
        rejoinAfterFault(300, failsOver);
        shard.advanceMillis(100_000);

        KnownTimingIssuesTest.expectFailure(
                () -> assertThat(leading.frames).endsWith("ruling 1 winner=leading RANKED"));
    }

    @ParameterizedTest
    @CsvSource({"false, 300, 45000, 2", "true, 300, 45000, 2", "false, 62000, 60000, 1", "true, 62000, 60000, 1"})
    void repeatedPromptIsAwaited(boolean failsOver, int leadingMillis, int reactionMillis, int expectedRank) {
        TestConnection rejoined = rejoinAfterFault(leadingMillis, failsOver);
        shard.advanceMillis(reactionMillis);
        rejoined.sendAnswer(reactionMillis);
        shard.advanceMillis(200);

        assertThat(shard.getAnswer(1, "undecided").outcome().rank()).isEqualTo(expectedRank);
    }

    private TestConnection rejoinAfterFault(int leadingMillis, boolean failsOver) {
        shard.joinPlayer(shard.gatewayA, "undecided");
        shard.openQuestion(1, 75_000);
        shard.runAfter(leadingMillis, () -> leading.sendAnswer(leadingMillis));
        shard.advanceMillis(66_000);
        shard.gatewayA.paused = true;
        if (failsOver) {
            shard.failOver();
        }
        shard.advanceMillis(3000);
        return shard.joinPlayer(shard.gatewayB, "undecided");
    }
}
