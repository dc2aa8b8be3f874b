package io.fairbuzz.core.scenario;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toCollection;
import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.gateway.StandbyPermit;
import io.fairbuzz.core.stream.SessionIdentity;
import io.fairbuzz.core.timing.Timeouts;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A large gateway paces the standby dials of its players. */
class StandbyPermitTest {
    final ShardFixture shard = new ShardFixture();

    @Test
    void smallGatewayRequiresNoPermit() {
        var players = joinPlayers(1_000);
        shard.advanceMillis(5_000);

        assertThat(players).allMatch(player -> player.lastPermit == StandbyPermit.NOT_REQUIRED);
    }

    @Test
    void massLossOfStandbysIsRepairedAtALimitedRate() {
        var players = joinPlayersAndLoseStandbys(5_000);
        long lostAt = shard.now;

        dialAtEachPermit(players, 18_000);

        assertThat(players).allMatch(player -> player.permitTimes.size() == 1);
        assertThat(players).allMatch(player -> player.permitTimes.getFirst() > lostAt + 1_900_000);
        var countsBySecond =
                players.stream().collect(groupingBy(player -> player.permitTimes.getFirst() / 1_000_000, counting()));
        assertThat(countsBySecond.values()).allMatch(count -> count <= 751);
    }

    @Test
    void movesWaitOnlyWhileStandbysAreBeingRestored() {
        var players = joinPlayersAndLoseStandbys(5_000);
        dialAtEachPermit(players, 6_000);
        assertThat(shard.gatewayA.core.isRestoringStandbys(shard.now)).isTrue();

        shard.advanceMillis(3_000);

        assertThat(shard.gatewayA.core.isRestoringStandbys(shard.now)).isFalse();
    }

    @Test
    void failedDialsLowerTheRate() {
        var players = joinPlayersAndLoseStandbys(3_000);
        shard.advanceMillis(10_000);
        assertThat(countPermits(players)).isLessThan(700);

        players.forEach(player -> player.permitTimes.clear());
        shard.advanceMillis(10_000);
        assertThat(countPermits(players)).isBetween(90, 120);
    }

    @ParameterizedTest
    @CsvSource({"false, 1900, 2100", "true, 90, 120"})
    void permitsThatNewClientsIgnoreLowerTheRateOnlyOnAFullNode(boolean nodeFull, int minCount, int maxCount) {
        shard.gatewayA.core.limitStandbysWhile(() -> false, () -> nodeFull);
        var players = joinPlayers(5_000);
        shard.advanceMillis(15_000);
        players.forEach(player -> player.permitTimes.clear());

        shard.advanceMillis(10_000);

        assertThat(countPermits(players)).isBetween(minCount, maxCount);
    }

    @Test
    void busyGatewayGrantsNoPermit() {
        var busy = new AtomicBoolean(true);
        shard.gatewayA.core.limitStandbysWhile(busy::get, () -> false);
        var players = joinPlayers(1_100);
        shard.advanceMillis(10_000);
        assertThat(countPermits(players)).isZero();

        busy.set(false);
        shard.advanceMillis(2_000);
        assertThat(countPermits(players)).isGreaterThan(300);
    }

    @Test
    void mediumGatewayRequiresPermitsOnlyAfterAnOverload() {
        var players = joinPlayers(300);
        for (long endAt = shard.now + 5_000_000; shard.now < endAt; shard.advanceMillis(100)) {
            shard.gatewayA.reportDelayedJoins();
        }
        assertThat(players).allMatch(player -> player.lastPermit == StandbyPermit.WITHHELD);

        shard.advanceMillis(45_000);
        assertThat(players).allMatch(player -> player.lastPermit == StandbyPermit.NOT_REQUIRED);
    }

    @Test
    void unusedPermitsBecomeRare() {
        var players = joinPlayers(1_100);
        shard.advanceMillis(130_000);

        assertThat(players).allMatch(player -> player.permitTimes.size() >= 4 && player.permitTimes.size() <= 5);
    }

    private List<TestConnection> joinPlayersAndLoseStandbys(int count) {
        var players = joinPlayers(count);
        var standbys = IntStream.range(0, players.size())
                .mapToObj(index -> shard.joinStandby(shard.gatewayB, "player" + index))
                .toList();
        players.forEach(player -> player.permitTimes.clear());
        shard.advanceMillis(10_000);
        assertThat(players)
                .allMatch(player -> player.permitTimes.isEmpty() && player.lastPermit == StandbyPermit.WITHHELD);
        standbys.forEach(standby -> standby.session.onClosed(false));
        return players;
    }

    private void dialAtEachPermit(List<TestConnection> players, int durationMillis) {
        var waitingIndexes = IntStream.range(0, players.size()).boxed().collect(toCollection(HashSet::new));
        for (long endAt = shard.now + durationMillis * 1_000L; shard.now < endAt; shard.advanceMillis(100)) {
            for (int index : List.copyOf(waitingIndexes)) {
                if (!players.get(index).permitTimes.isEmpty()) {
                    waitingIndexes.remove(index);
                    // The fixture's joinStandby takes 5 ms, which would limit the dials to 200 a second.
                    var standby = new TestConnection(shard);
                    var identity = SessionIdentity.ofPlayer(ShardFixture.ROOM, "player" + index, "session-1");
                    standby.session = shard.gatewayB.core.joinStandby(standby, identity, Timeouts.NEVER);
                }
            }
        }
    }

    private static int countPermits(List<TestConnection> players) {
        return players.stream().mapToInt(player -> player.permitTimes.size()).sum();
    }

    private List<TestConnection> joinPlayers(int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> shard.joinPlayer(shard.gatewayA, "player" + index))
                .toList();
    }
}
