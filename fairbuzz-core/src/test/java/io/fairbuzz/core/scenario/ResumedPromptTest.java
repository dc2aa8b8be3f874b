package io.fairbuzz.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.stream.SessionIdentity;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ResumedPromptTest {
    final ShardFixture shard = new ShardFixture();
    final TestConnection firstPage = shard.joinPlayer(shard.gatewayA, "ana", "first");

    @BeforeEach
    void joinRival() {
        shard.joinPlayer(shard.gatewayA, "rival");
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 900})
    void minElapsedTimeCountsFromTheFirstDisplay(long displayDelayMillis) {
        firstPage.scriptDelayMillis = displayDelayMillis;
        shard.openQuestion(1, 10_000);
        shard.advanceMillis(displayDelayMillis + 500);
        firstPage.session.onGoingAway();
        shard.advanceMillis(1_500);

        TestConnection secondPage = shard.joinPlayer(shard.gatewayB, "ana", "second");

        long displayAgeMicros = secondPage.elapsedMicros - displayDelayMillis * 1000;
        assertThat(secondPage.earlierSessions.minElapsedMicros()).isBetween(1_950_000L, displayAgeMicros);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void promptListsEverySessionSinceTheOpening(boolean failsOver) {
        shard.joinPlayer(shard.gatewayA, "ana", "second");
        shard.openQuestion(1, 10_000);
        shard.advanceMillis(500);
        shard.joinPlayer(shard.gatewayB, "ana", "third");
        if (failsOver) {
            shard.failOver();
            shard.advanceMillis(500);
        }

        TestConnection lastPage = shard.joinPlayer(shard.gatewayB, "ana", "fourth");

        assertThat(lastPage.earlierSessions.sessionHashes())
                .containsExactly(hashSessionId("third"), hashSessionId("second"));
        assertThat(lastPage.earlierSessions.maxElapsedMicros())
                .isBetween(lastPage.elapsedMicros, lastPage.elapsedMicros + 50_000);
    }

    @ParameterizedTest
    @CsvSource({"7, 8", "8, 0"})
    void incompleteSessionListIsOmitted(int reloadCount, int expectedCount) {
        shard.openQuestion(1, 10_000);
        shard.advanceMillis(500);
        for (int index = 0; index < reloadCount; index++) {
            shard.joinPlayer(shard.gatewayB, "ana", "reload-" + index);
        }

        assertThat(shard.joinPlayer(shard.gatewayB, "ana", "last")
                        .earlierSessions
                        .sessionHashes())
                .hasSize(expectedCount);
    }

    private static long hashSessionId(String sessionId) {
        return SessionIdentity.ofPlayer("room", "ana", sessionId).sessionHash();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void promptReportsAPassOfAnEarlierSession(boolean passes) {
        shard.openQuestion(1, 10_000);
        shard.advanceMillis(500);
        if (passes) {
            firstPage.session.onPass(1, shard.now, shard.now);
        }
        shard.advanceMillis(50);

        assertThat(shard.joinPlayer(shard.gatewayB, "ana", "second").passed).isEqualTo(passes);
    }
}
