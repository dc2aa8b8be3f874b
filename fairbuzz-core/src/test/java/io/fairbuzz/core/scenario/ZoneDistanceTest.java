package io.fairbuzz.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A winner whose prompt is late leads by 50 ms. The distance between zones explains the delay, but proves no win. */
class ZoneDistanceTest {
    @ParameterizedTest
    @CsvSource({"0, 260, true", "80, 260, false", "80, 300, true", "5000, 380, false", "5000, 450, true"})
    void transitToAGatewayMayTakeOneMoreRoundTrip(long roundTripMillis, int delayMillis, boolean expectedFlagged) {
        var shard = new ShardFixture();
        shard.zoneRoundTripMicros = 1000 * roundTripMillis;
        var winner = shard.joinPlayer(shard.gatewayA, "winner");
        var rival = shard.joinPlayer(shard.gatewayB, "rival");
        shard.gatewayA.paused = true;
        shard.openQuestion(1, 1000);
        shard.runAfter(delayMillis, () -> shard.gatewayA.paused = false);
        shard.runAfter(250, () -> rival.sendAnswer(250));
        shard.runAfter(delayMillis + 200, () -> winner.sendAnswer(200));
        shard.advanceMillis(delayMillis + 600);

        assertThat(rival.ruling.summary().winner()).isEqualTo("winner");
        assertThat(!rival.ruling.winner().flags().isEmpty()).as("flagged").isEqualTo(expectedFlagged);
        assertThat(rival.ruling.summary().winnerVerified()).isFalse();
    }

    /** The winner's room is busy for {@code delayMillis}, which a primary cannot tell from a distant root. */
    @ParameterizedTest
    @CsvSource({"0, 400, true", "80, 400, false", "80, 700, true"})
    void openingOfAShowsRoomMayTakeFourMoreRoundTrips(long roundTripMillis, int delayMillis, boolean expectedFlagged) {
        var show = new ShowFixture(ShowFixture.EAST, ShowFixture.WEST);
        show.shard.zoneRoundTripMicros = 1000 * roundTripMillis;
        var winner = show.joinPlayer(ShowFixture.EAST, "winner");
        var rival = show.joinPlayer(ShowFixture.WEST, "rival");
        show.shard.openQuestion(1, 2000);
        show.openQuestion(1, false);
        show.shard.advanceMillis(delayMillis - 50);
        show.sendAnswer(rival, 300, "a");
        show.sendAnswer(winner, 300, null);
        show.shard.advanceMillis(300);
        show.sendAnswer(winner, 250, "a");
        show.shard.advanceMillis(100);

        assertThat(rival.ruling.summary().winner()).isEqualTo("winner");
        assertThat(!rival.ruling.winner().flags().isEmpty()).as("flagged").isEqualTo(expectedFlagged);
        assertThat(rival.ruling.summary().winnerVerified()).isFalse();
    }
}
