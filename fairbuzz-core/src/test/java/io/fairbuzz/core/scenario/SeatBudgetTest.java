package io.fairbuzz.core.scenario;

import static io.fairbuzz.core.scenario.KnownTimingIssuesTest.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import org.junit.jupiter.api.Test;

class SeatBudgetTest {
    final ShardFixture shard = new ShardFixture();
    final TestConnection resident = shard.joinPlayer(shard.gatewayA, "resident");

    @Test
    void aFullBudgetRefusesOnlyNewSeats() {
        shard.maxSeatCount = 1;
        assertThat(shard.joinPlayer(shard.gatewayA, "visitor").frames).containsExactly("close OVERLOADED");
        assertThat(shard.joinPlayer(shard.gatewayB, "resident").frames).containsExactly("welcome");
        assertThat(shard.joinSpectators(shard.gatewayB, 1).getFirst().frames).containsExactly("welcome");
    }

    @Test
    void aGatewayAtItsConnectionLimitRefusesOnlyNewSeats() {
        resident.session.onClosed(false);
        shard.gatewayA.core.refuseSeatsWhile(() -> true);

        assertThat(shard.joinPlayer(shard.gatewayA, "visitor").frames).containsExactly("close OVERLOADED");
        TestConnection returning = shard.joinPlayer(shard.gatewayA, "resident");
        TestConnection redirected = shard.joinPlayer(shard.gatewayB, "visitor");
        shard.advanceMillis(100);

        assertThat(returning.frames).containsExactly("welcome");
        assertThat(redirected.frames).containsExactly("welcome");
    }

    @Test
    void departedVisitorsLeaveHalfOfTheBudgetToNewPlayers() {
        shard.maxSeatCount = 8;
        for (int index = 0; index < 10; index++) {
            var visitor = shard.joinPlayer(shard.gatewayA, "visitor" + index);
            assertThat(visitor.frames).containsExactly("welcome");
            visitor.session.onClosed(false);
            shard.advanceMillis(20_000);
        }
        assertThat(countSeats()).isEqualTo(3);
    }

    /** Expected to fail: a replica cannot refuse the seats that a primary with a larger heap has committed. */
    @Test
    void replicaWithASmallerHeapStaysWithinItsBudget() {
        shard.maxSeatCount = 8;
        for (int index = 0; index < 5; index++) {
            shard.joinPlayer(shard.gatewayA, "player" + index);
        }
        shard.maxSeatCount = 2;
        shard.failOver();

        expectFailure(() -> assertThat(shard.getSeatBudgetUsage()).isLessThanOrEqualTo(1));
    }

    @Test
    void anAwaitedPlayerKeepsTheSeatAndWinsWithAFullBudget() {
        var fast = shard.joinPlayer(shard.gatewayA, "fast");
        shard.maxSeatCount = 2;
        shard.openQuestion(1, 5000);
        shard.advanceMillis(500);
        resident.sendAnswer(490);
        fast.session.onClosed(false);
        shard.advanceMillis(2000);

        shard.joinPlayer(shard.gatewayB, "fast").sendAnswer(fast.prompt, 400);
        shard.advanceMillis(100);

        assertThat(resident.ruling.summary().winner()).isEqualTo("fast");
    }

    private int countSeats() {
        return ((HostReply.RoomState) shard.runQuery(new HostRequest.GetRoom(ShardFixture.ROOM))).playerCount();
    }
}
