package io.fairbuzz.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.model.CloseEvidence.Reason;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OutageAfterALossTest {
    private final ShardFixture shard = new ShardFixture();

    @ParameterizedTest
    @CsvSource({"2, UNCONFIRMED", "10, TIME_LIMIT"})
    void playerWhoWasLostEarlierMayHaveGoneUnlessAMassLossFollows(int spectatorCount, Reason expectedReason) {
        var fastest = shard.joinPlayer(shard.gatewayA, "fastest");
        var slower = shard.joinPlayer(shard.gatewayB, "slower");
        var spectators = shard.joinSpectators(shard.gatewayB, spectatorCount);
        shard.advanceMillis(5000);
        shard.openQuestion(1, 600);
        shard.advanceMillis(400);
        slower.sendAnswer(400);
        fastest.session.onClosed(false);
        shard.advanceMillis(3000);

        spectators.forEach(spectator -> spectator.silent = true);
        slower.silent = true;
        shard.advanceMillis(64_000);

        assertThat(shard.getJudgedRuling(1).header().summary().closeReason()).isEqualTo(expectedReason);
    }
}
