package io.fairbuzz.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A new primary tightens its own bounds of a question's age with those of other replicas and of gateways. */
class InheritedAgeTest {
    final ShardFixture shard = new ShardFixture();
    final TestConnection original = shard.joinPlayer(shard.gatewayA, "player");

    @Test
    void newSessionWaitsForAReportIfThePrimaryHadLagged() {
        shard.protocolVersion = 3; // No gateway reports the age.
        electLaggingReplica();
        TestConnection reloaded = shard.joinPlayer(shard.gatewayB, "player", "session-2");
        shard.advanceMillis(95);
        assertThat(reloaded.frames).isEmpty();

        shard.reportAge(4400);
        shard.advanceMillis(5);
        assertThat(reloaded.elapsedMicros).isBetween(4_380_000L, 4_410_000L);
    }

    @Test
    void gatewayCorrectsTheAgeOfAPrimaryThatHadLagged() {
        electLaggingReplica();
        TestConnection reloaded = shard.joinPlayer(shard.gatewayB, "player", "session-2");

        assertThat(reloaded.elapsedMicros).isBetween(4_280_000L, 4_310_000L);
    }

    @Test
    void gatewayBoundsTheRoundTripAfterEveryReplicaHasLostTheAge() {
        shard.openQuestion(1, 10_000);
        shard.advanceMillis(1000);
        shard.restartFromSnapshot();
        shard.advanceMillis(300);
        TestConnection replacement = shard.joinPlayer(shard.gatewayB, "player");
        replacement.sendAnswer(1400);
        shard.advanceMillis(50);

        assertThat(replacement.frames).contains("refusal EXCEEDS_ROUND_TRIP");
    }

    @ParameterizedTest
    @CsvSource({
        "session-1, 1300, receipt 1300",
        "session-1, 1400, refusal EXCEEDS_ROUND_TRIP",
        "session-2, 1400, receipt 1400"
    })
    void slowCommitLengthensNoRoundTripOfTheFirstSession(String sessionId, int reactionMillis, String expectedReply) {
        shard.commitsHeld = true;
        shard.openQuestion(1, 10_000);
        shard.advanceMillis(200);
        shard.commitsHeld = false;
        shard.advanceMillis(1000);
        shard.failOver();
        shard.advanceMillis(295);
        TestConnection replacement = shard.joinPlayer(shard.gatewayB, "player", sessionId);
        replacement.sendAnswer(reactionMillis);
        shard.advanceMillis(50);

        assertThat(replacement.frames).contains(expectedReply);
        assertThat(shard.getAnswer(1, "player").judged().evidence().unexplainedDelayMillis() < 20)
                .isEqualTo(sessionId.equals("session-1"));
    }

    /** Returns 4,300 ms after the opening, of which the new primary heard 3,000 ms late. */
    private void electLaggingReplica() {
        shard.followerLagMillis = 3000;
        shard.openQuestion(1, 10_000);
        shard.followerLagMillis = 0;
        shard.advanceMillis(4000);
        shard.silentReplicas = List.of("n2", "n3");
        shard.failOver();
        shard.advanceMillis(300);
    }
}
