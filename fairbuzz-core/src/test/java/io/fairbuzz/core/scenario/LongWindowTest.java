package io.fairbuzz.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.model.CloseEvidence;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A fault late in a long answer window restarts waits, and the wall-time limit covers one such restart. */
class LongWindowTest {
    final ShardFixture shard = new ShardFixture();
    final TestConnection leading = shard.joinPlayer(shard.gatewayB, "leading");

    @ParameterizedTest
    @CsvSource({"false, 300", "true, 300", "false, 60000", "true, 60000"})
    void undecidedPlayerLeavesAWinner(boolean failsOver, int leadingMillis) {
        rejoinAfterFault(leadingMillis, failsOver);
        shard.advanceMillis(75_000);
        assertThat(leading.ruling).isNull();
        shard.advanceMillis(5000);

        assertThat(leading.frames).endsWith("ruling 1 winner=leading RANKED");
    }

    @Test
    void repeatedFailoversEndAtTheLimit() {
        rejoinAfterFault(300, true).session.onClosed(false);
        long elapsedMillis = 69_000;
        for (; leading.ruling == null && elapsedMillis < 300_000; elapsedMillis += 7200) {
            shard.failOver();
            shard.advanceMillis(7200);
        }

        assertThat(elapsedMillis).isBetween(172_800L, 185_000L);
        assertThat(leading.ruling.summary().closeReason()).isEqualTo(CloseEvidence.Reason.TIME_LIMIT);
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
