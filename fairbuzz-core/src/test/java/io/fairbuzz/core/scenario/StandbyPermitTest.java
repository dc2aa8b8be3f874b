package io.fairbuzz.core.scenario;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toCollection;
import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.gateway.StandbyPermit;
import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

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
        var players = joinPlayers(3_000);
        var standbys = IntStream.range(0, players.size())
                .mapToObj(index -> shard.joinStandby(shard.gatewayB, "player" + index))
                .toList();
        players.forEach(player -> player.permitTimes.clear());
        shard.advanceMillis(10_000);
        assertThat(players)
                .allMatch(player -> player.permitTimes.isEmpty() && player.lastPermit == StandbyPermit.WITHHELD);

        standbys.forEach(standby -> standby.session.onClosed(false));
        var waitingIndexes = IntStream.range(0, players.size()).boxed().collect(toCollection(HashSet::new));
        for (long endAt = shard.now + 20_000_000; shard.now < endAt; shard.advanceMillis(100)) {
            for (int index : List.copyOf(waitingIndexes)) {
                if (!players.get(index).permitTimes.isEmpty()) {
                    waitingIndexes.remove(index);
                    shard.joinStandby(shard.gatewayB, "player" + index);
                }
            }
        }

        assertThat(players).allMatch(player -> player.permitTimes.size() == 1);
        var countsBySecond =
                players.stream().collect(groupingBy(player -> player.permitTimes.getFirst() / 1_000_000, counting()));
        assertThat(countsBySecond.values()).allMatch(count -> count <= 301);
    }

    @Test
    void unusedPermitsBecomeRare() {
        var players = joinPlayers(1_100);
        shard.advanceMillis(130_000);

        assertThat(players).allMatch(player -> player.permitTimes.size() >= 4 && player.permitTimes.size() <= 5);
    }

    private List<TestConnection> joinPlayers(int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> shard.joinPlayer(shard.gatewayA, "player" + index))
                .toList();
    }
}
