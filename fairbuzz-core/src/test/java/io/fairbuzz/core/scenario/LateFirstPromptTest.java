package io.fairbuzz.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A player without a connection at the opening is sent their first prompt 3 s later, and answers after another 300 ms. */
class LateFirstPromptTest {
    final ShardFixture shard = new ShardFixture();
    final TestConnection original = shard.joinPlayer(shard.gatewayA, "player");

    @BeforeEach
    void openQuestionWithoutConnection() {
        original.session.onClosed(false);
        shard.advanceMillis(100);
        shard.openQuestion(1, 10_000);
        shard.advanceMillis(2000);
    }

    @ParameterizedTest
    @CsvSource({
        "session-1, false, 300, receipt 300",
        "session-1, false, 400, refusal EXCEEDS_ROUND_TRIP",
        "session-2, false, 2500, refusal EXCEEDS_ROUND_TRIP",
        "session-1, true, 2500, refusal EXCEEDS_ROUND_TRIP"
    })
    void firstPromptBoundsTheReaction(String sessionId, boolean failsOver, int reactionMillis, String expectedReply) {
        if (failsOver) {
            shard.failOver();
        }
        TestConnection rejoined = rejoinPlayer(sessionId);
        rejoined.sendAnswer(reactionMillis);
        shard.advanceMillis(50);

        assertThat(rejoined.frames).contains(expectedReply);
    }

    @ParameterizedTest
    @CsvSource({
        "session-1, 1600, receipt 1600",
        "session-1, 1700, refusal EXCEEDS_ROUND_TRIP",
        "session-2, 4600, receipt 4600"
    })
    void firstPromptBoundsItsSessionAfterAFailover(String sessionId, int reactionMillis, String expectedReply) {
        rejoinPlayer("session-1").session.onClosed(false);
        shard.failOver();
        TestConnection later = rejoinPlayer(sessionId);
        later.sendAnswer(reactionMillis);
        shard.advanceMillis(50);

        assertThat(later.frames).contains(expectedReply);
    }

    @Test
    void acceptedAnswerGetsNoCreditForTheLatePrompt() {
        rejoinPlayer("session-1").sendAnswer(300);
        shard.advanceMillis(50);

        assertThat(shard.getAnswer(1, "player").judged().evidence().unexplainedDelayMillis())
                .isGreaterThanOrEqualTo(3000);
    }

    @ParameterizedTest
    @CsvSource({"session-1, 1600", "session-2, 4600"})
    void laterConnectionKeepsItsSessionsTimer(String sessionId, int reactionMillis) {
        rejoinPlayer("session-1").session.onClosed(false);
        TestConnection later = rejoinPlayer(sessionId);
        later.sendAnswer(reactionMillis);
        shard.advanceMillis(50);

        assertThat(later.frames).contains("receipt " + reactionMillis);
    }

    private TestConnection rejoinPlayer(String sessionId) {
        shard.advanceMillis(1000);
        TestConnection connection = shard.joinPlayer(shard.gatewayB, "player", sessionId);
        shard.advanceMillis(300);
        return connection;
    }
}
