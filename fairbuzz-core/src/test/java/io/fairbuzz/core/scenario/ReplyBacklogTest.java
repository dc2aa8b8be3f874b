package io.fairbuzz.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.RoomSettings;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One room's answers arrive at 20 a second for 20 s, while another room of the shard opens a question. */
class ReplyBacklogTest {
    private static final String OTHER_ROOM = "r0-fedcba9876543210";

    private final ShardFixture shard = new ShardFixture();
    private final TestConnection ana = new TestConnection(shard);

    @BeforeEach
    void startAnswers() {
        shard.submitRequest(new HostRequest.CreateRoom(OTHER_ROOM, new RoomSettings(1_000_000, 3_000_000)));
        ana.session = shard.gatewayA.core.joinPlayer(ana, OTHER_ROOM, "ana", "session-1");
        for (int index = 0; index < 400; index++) {
            var player = shard.joinPlayer(shard.gatewayA, "player" + index);
            int reactionMillis = 200 + 50 * index;
            shard.runAfter(5 * (399 - index) + reactionMillis + 10, () -> player.sendAnswer(reactionMillis));
        }
        shard.openQuestion(1, 30_000);
        shard.advanceMillis(100);
    }

    @ParameterizedTest
    @ValueSource(longs = {300, 450, 1000})
    void slowCommitsDelayAPromptByAtMostTheReplyTime(long commitDelayMillis) {
        shard.commitDelayMillis = commitDelayMillis;
        shard.advanceMillis(3000);
        openOtherQuestion();

        // The opening takes a commit, and an answer two at most.
        shard.advanceMillis(3 * commitDelayMillis + 100);
        assertThat(ana.frames).contains("prompt 1");
    }

    @ParameterizedTest
    @ValueSource(longs = {500, 2000})
    void answersWithoutAReplyHoldAPrompt(long stallMillis) {
        shard.gatewayA.promptsHeld = true;
        openOtherQuestion();
        shard.advanceMillis(50);
        shard.commitsHeld = true;
        shard.advanceMillis(400);
        shard.gatewayA.promptsHeld = false;
        shard.advanceMillis(stallMillis);
        assertThat(ana.frames).doesNotContain("prompt 1");

        shard.commitsHeld = false;
        shard.advanceMillis(100);
        assertThat(ana.frames).contains("prompt 1");
    }

    private void openOtherQuestion() {
        shard.submitRequest(new HostRequest.OpenQuestion(
                OTHER_ROOM, 1, new QuestionSettings("1", 2_000_000, 100_000, null, null, List.of(), "00")));
    }
}
