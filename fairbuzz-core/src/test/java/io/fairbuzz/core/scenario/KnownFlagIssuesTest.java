package io.fairbuzz.core.scenario;

import static io.fairbuzz.core.scenario.KnownTimingIssuesTest.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.model.AnswerEvidence;
import org.junit.jupiter.api.Test;

/** Each test's last assertion states the right behavior, and is expected to fail. */
class KnownFlagIssuesTest {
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
        shard.advanceMillis(50);

        AnswerEvidence evidence = shard.getAnswer(1, "player").judged().evidence();
        expectFailure(() -> assertThat(evidence.unexplainedDelayMillis()).isLessThan(10));
    }

    /** The new primary observes the same as if the player had read the prompt on a second connection that has closed. */
    @Test
    void queuedPromptIsNoUnexplainedDelayAfterAFailover() {
        shard.gatewayA.promptsHeld = true;
        shard.openQuestion(1, 10_000);
        shard.advanceMillis(800);
        shard.gatewayA.promptsHeld = false;
        shard.advanceMillis(100);
        shard.failOver();
        shard.advanceMillis(400);
        player.sendAnswer(500);
        shard.advanceMillis(50);

        AnswerEvidence evidence = shard.getAnswer(1, "player").judged().evidence();
        expectFailure(() -> assertThat(evidence.unexplainedDelayMillis()).isZero());
    }
}
