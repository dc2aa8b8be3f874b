package io.fairbuzz.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OutcomeReplayTest {
    final ShardFixture shard = new ShardFixture();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void returningPlayerLearnsOfAJudgementOfAnEarlierQuestion(boolean restarts) {
        var returning = shard.joinPlayer(shard.gatewayA, "returning");
        playQuestion(1);
        shard.joinPlayer(shard.gatewayA, "newcomer");
        playQuestion(2);
        returning.session.onClosed(false);
        shard.judgeQuestion(null);
        if (restarts) {
            shard.restartFromSnapshot();
        }
        shard.advanceMillis(2000);

        assertThat(shard.joinPlayer(shard.gatewayA, "returning").frames)
                .containsExactly(
                        "welcome",
                        "ruling 1 winner=null NO_ANSWER",
                        "outcome 1 count=1",
                        "ruling 2 winner=null NO_ANSWER");
        assertThat(shard.joinPlayer(shard.gatewayA, "returning", "session-2").frames)
                .endsWith("outcome 1 count=1");
        assertThat(shard.joinPlayer(shard.gatewayA, "newcomer").frames).endsWith("ruling 2 winner=null NO_ANSWER");
    }

    private void playQuestion(int question) {
        shard.openQuestion(question, 100);
        shard.advanceMillis(2000);
    }
}
