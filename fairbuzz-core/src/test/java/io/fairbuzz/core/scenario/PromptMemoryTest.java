package io.fairbuzz.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.model.QuestionSettings;
import java.lang.ref.WeakReference;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PromptMemoryTest {
    final String promptJson = "1".repeat(16_000);
    final ShardFixture shard = new ShardFixture();
    final TestConnection first = shard.joinPlayer(shard.gatewayA, "first");
    final TestConnection second = shard.joinPlayer(shard.gatewayB, "second");

    @BeforeEach
    void openQuestion() {
        shard.openQuestion(1, new QuestionSettings(promptJson, 10_000_000, 100_000, null, null, List.of(), "00"));
        shard.advanceMillis(100);
    }

    @Test
    void gatewaysOfOneProcessShareThePromptText() {
        assertThat(first.prompt.promptJson() == second.prompt.promptJson()).isTrue();
    }

    @Test
    void gatewayRetainsNoSentPromptAndStillResumesTheQuestion() {
        var sentText = new WeakReference<>(first.prompt.promptJson());
        first.prompt = null;
        second.prompt = null;
        shard.advanceMillis(100);

        System.gc();

        assertThat(sentText.refersTo(null)).isTrue();
        assertThat(shard.joinPlayer(shard.gatewayA, "first").prompt.promptJson())
                .isEqualTo(promptJson);
    }
}
