package io.fairbuzz.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.model.Disturbance;
import io.fairbuzz.core.model.JudgedAnswer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What an answer's evidence makes of the time before its prompt, and of disturbances. */
class PromptDelayEvidenceTest {
    final ShardFixture shard = new ShardFixture();
    final TestConnection player = shard.joinPlayer(shard.gatewayA, "player");

    @Test
    void slowOpeningIsNoUnexplainedDelayIfThePrimaryCommitsNothingAfterIt() {
        shard.commitsHeld = true;
        shard.openQuestion(1, 10_000);
        shard.advanceMillis(400);
        shard.commitListener = _ -> shard.commitsHeld = true;
        shard.commitsHeld = false;
        shard.advanceMillis(5);
        assertThat(player.frames).endsWith("prompt 1");
        shard.commitListener = _ -> {};
        shard.failOver();
        shard.advanceMillis(490);

        shard.joinPlayer(shard.gatewayB, "player").sendAnswer(500);

        assertThat(readAnswer().evidence().unexplainedDelayMillis()).isLessThan(10);
    }

    @Test
    void queuedPromptIsAPromptDelayAlsoAfterAFailover() {
        shard.gatewayA.promptsHeld = true;
        shard.openQuestion(1, 10_000);
        shard.advanceMillis(800);
        shard.gatewayA.promptsHeld = false;
        shard.advanceMillis(100);
        shard.failOver();
        shard.advanceMillis(400);

        player.sendAnswer(500);

        JudgedAnswer judged = readAnswer();
        assertThat(judged.evidence().unexplainedDelayMillis()).isZero();
        assertThat(judged.evidence().getRoomRoundTripMicros()).isBetween(1_300_000L, 1_310_000L);
        assertThat(Disturbance.PRIMARY_CHANGED.isIn(judged.disturbanceMask())).isTrue();
    }

    /** The player's prompt is queued for 150 ms, and the spectator's, on another gateway, for {@code otherQueuedMillis}. */
    @ParameterizedTest
    @CsvSource({"0, 150", "100, 50", "150, 0"})
    void promptDelayCountsFromTheFirstPromptThatAnyGatewaySent(int otherQueuedMillis, int expectedMillis) {
        shard.joinSpectators(shard.gatewayB, 1);
        shard.gatewayA.promptsHeld = true;
        shard.gatewayB.promptsHeld = otherQueuedMillis > 0;
        shard.openQuestion(1, 10_000);
        shard.advanceMillis(otherQueuedMillis);
        shard.gatewayB.promptsHeld = false;
        shard.advanceMillis(150 - otherQueuedMillis);
        shard.gatewayA.promptsHeld = false;
        shard.advanceMillis(300);

        player.sendAnswer(290);

        assertThat(readAnswer().evidence().promptDelayMillis()).isBetween((long) expectedMillis, expectedMillis + 10L);
    }

    @Test
    void promptOfAJoinThatOvertakesTheQueueStartsThePromptDelay() {
        shard.joinSpectators(shard.gatewayB, 1);
        shard.gatewayA.promptsHeld = true;
        shard.gatewayB.promptsHeld = true;
        shard.openQuestion(1, 10_000);
        shard.advanceMillis(20);
        assertThat(shard.joinSpectators(shard.gatewayB, 1).getFirst().prompt).isNotNull();
        shard.advanceMillis(130);
        shard.gatewayA.promptsHeld = false;
        shard.gatewayB.promptsHeld = false;
        shard.advanceMillis(300);

        player.sendAnswer(290);

        assertThat(readAnswer().evidence().promptDelayMillis()).isGreaterThanOrEqualTo(130);
    }

    @ParameterizedTest
    @CsvSource({"4, true", "5, true", "6, false"})
    void pauseOfANodeIsAFailoverOnlyWithoutItsCause(int protocolVersion, boolean expectedFailover) {
        shard.protocolVersion = protocolVersion;
        shard.openQuestion(1, 10_000);
        shard.advanceMillis(100);
        shard.gatewayA.paused = true;
        shard.advanceMillis(200);
        shard.gatewayA.paused = false;
        shard.advanceMillis(100);

        player.sendAnswer(390);

        JudgedAnswer judged = readAnswer();
        assertThat(judged.evidence().disturbed()).isTrue();
        assertThat(Disturbance.includesFailover(judged.getDisturbances())).isEqualTo(expectedFailover);
        assertThat(Disturbance.NODE_DISTURBED.isIn(judged.getDisturbances())).isEqualTo(!expectedFailover);
    }

    private JudgedAnswer readAnswer() {
        shard.advanceMillis(50);
        return shard.getAnswer(1, "player").judged();
    }
}
