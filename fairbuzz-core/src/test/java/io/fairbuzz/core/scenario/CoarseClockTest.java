package io.fairbuzz.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CoarseClockTest {
    final ShardFixture shard = new ShardFixture();
    final TestConnection player = shard.joinPlayer(shard.gatewayA, "player");

    /** Firefox's {@code resistFingerprinting} can add 33.3 ms to a reaction time of 300 ms. */
    @ParameterizedTest
    @CsvSource({"334, receipt 334", "340, refusal EXCEEDS_ROUND_TRIP"})
    void roundingOfTwoTimestampsIsAccepted(int reportedMillis, String expectedReply) {
        shard.openQuestion(1, 5000);
        shard.runAfter(300, () -> player.sendAnswer(reportedMillis));
        shard.advanceMillis(1000);

        assertThat(player.frames).contains(expectedReply);
    }
}
