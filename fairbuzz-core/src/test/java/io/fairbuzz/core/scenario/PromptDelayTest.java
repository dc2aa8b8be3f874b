package io.fairbuzz.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The winner reacts 200 ms after a delayed prompt, which a second token may have shown earlier. The rival takes 400 ms. */
class PromptDelayTest {
    final ShardFixture shard = new ShardFixture();

    @ParameterizedTest
    @CsvSource({
        "true, false, 150, 150, false, true",
        "true, false, 400, 400, true, false",
        "false, false, 400, 400, false, false",
        "false, false, 3000, 3000, false, false",
        "true, true, 400, 0, false, true",
        "false, true, 3000, 0, false, true"
    })
    void anyDelayPreventsVerificationButOnlyAStallFlags(
            boolean paused,
            boolean sharesGateway,
            int delayMillis,
            long expectedDelayMillis,
            boolean expectedFlagged,
            boolean expectedVerified) {
        var winner = shard.joinPlayer(shard.gatewayA, "winner");
        var rival = shard.joinPlayer(sharesGateway ? shard.gatewayA : shard.gatewayB, "rival");
        shard.gatewayA.paused = paused;
        shard.gatewayA.promptsHeld = true;
        shard.openQuestion(1, 1000);
        shard.runAfter(delayMillis, this::resumeGateway);
        shard.runAfter(delayMillis + 200, () -> winner.sendAnswer(200));
        shard.runAfter((sharesGateway ? delayMillis : 0) + 400, () -> rival.sendAnswer(400));
        shard.advanceMillis(delayMillis + 600);

        assertThat(shard.getAnswer(1, "winner").judged().evidence().promptDelayMillis())
                .isBetween(expectedDelayMillis, expectedDelayMillis + 2);
        assertThat(rival.ruling.summary().winner()).isEqualTo("winner");
        assertThat(!rival.ruling.winner().flags().isEmpty()).as("flagged").isEqualTo(expectedFlagged);
        assertThat(rival.ruling.summary().winnerVerified()).isEqualTo(expectedVerified);
    }

    @ParameterizedTest
    @CsvSource({"false, 500", "true, 600"})
    void spectatorWhoJoinsElsewhereCountsAsTheFirstPrompt(boolean failsOver, long expectedDelayMillis) {
        var winner = shard.joinPlayer(shard.gatewayA, "winner");
        shard.gatewayA.promptsHeld = true;
        shard.openQuestion(1, 1000);
        shard.runAfter(600, this::resumeGateway);
        shard.runAfter(800, () -> winner.sendAnswer(200));
        shard.advanceMillis(100);
        shard.joinSpectators(shard.gatewayB, 1);
        shard.advanceMillis(550);
        if (failsOver) {
            shard.failOver();
        }
        shard.advanceMillis(2000);

        assertThat(shard.getAnswer(1, "winner").judged().evidence().getRoomRoundTripMicros() / 1000 - 200)
                .isBetween(expectedDelayMillis, expectedDelayMillis + 2);
    }

    @Test
    void slowCommitOfTheOpeningIsNoDelayOfAPlayerWithTwoConnections() {
        var winner = shard.joinPlayer(shard.gatewayA, "winner");
        shard.joinPlayer(shard.gatewayB, "winner");
        var rival = shard.joinPlayer(shard.gatewayB, "rival");
        shard.commitsHeld = true;
        shard.openQuestion(1, 1000);
        shard.advanceMillis(200);
        shard.commitsHeld = false;
        shard.runAfter(250, () -> winner.sendAnswer(250));
        shard.runAfter(300, () -> rival.sendAnswer(300));
        shard.advanceMillis(400);

        assertThat(rival.ruling.winner().flags()).isEmpty();
        assertThat(rival.ruling.summary().winnerVerified()).isTrue();
    }

    private void resumeGateway() {
        shard.gatewayA.paused = false;
        shard.gatewayA.promptsHeld = false;
    }
}
