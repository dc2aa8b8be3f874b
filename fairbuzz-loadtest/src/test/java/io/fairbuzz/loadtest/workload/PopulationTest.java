package io.fairbuzz.loadtest.workload;

import static io.fairbuzz.loadtest.workload.Workloads.createWorkload;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PopulationTest {
    @Test
    void excessOverTheMaximumIsRedistributedByWeight() {
        assertThat(new RoomSizes(0, 100).computeSizes(3, 11)).containsExactly(4, 4, 3);
        assertThat(new RoomSizes(1, 100).computeSizes(3, 110)).containsExactly(60, 30, 20);
        assertThat(new RoomSizes(1, 50).computeSizes(3, 110)).containsExactly(50, 36, 24);
        assertThat(new RoomSizes(1, 37).computeSizes(3, 110)).containsExactly(37, 37, 36);
    }

    @Test
    void workersPartitionTheSamePlayersEvenly() {
        Workload workload = createWorkload("""
                'rooms': 50, 'players': 12000, 'room_size': {'distribution': 'zipf', 'exponent': 1}, 'rounds': 2,
                'churn_per_round': 0.1, 'join_events': [{'round': 2, 'duration_ms': 0, 'players': 2000}]""");
        Population population = new Population(workload, 4);
        List<List<PlayerPlan>> parts =
                IntStream.range(0, 4).mapToObj(population::listPlayers).toList();
        assertThat(population.getSharedRoomCount()).isEqualTo(1);
        assertThat(parts).allSatisfy(part -> assertThat(part).hasSizeBetween(4000, 4300));
        assertThat(parts.stream()
                        .flatMap(List::stream)
                        .sorted(Comparator.comparingInt(PlayerPlan::slot))
                        .toList())
                .isEqualTo(new Population(workload, 1).listPlayers(0));
    }

    @Test
    void churnReplacesAPlayerAtTheTimeOfLeaving() {
        List<PlayerPlan> players =
                new Population(createWorkload("'players': 1, 'rounds': 2, 'churn_per_round': 1"), 1).listPlayers(0);
        assertThat(players).extracting(PlayerPlan::playerId).containsExactly("p0", "p0-1", "p0-2");
        assertThat(players.get(1).leaveMicros())
                .isBetween(5_000_000L, 10_000_000L)
                .isEqualTo(players.get(2).joinMicros());
    }

    @Test
    void drawsFollowTheSharesAndDependOnSeedPlayerAndRound() {
        Draws draws =
                new Draws(createWorkload("'behaviors': {'vanish': 0.1, 'over_report': 0.2, 'under_report': 0.3}"));
        assertThat(IntStream.range(0, 10_000)
                        .filter(key -> draws.drawRound(key, 1).vanish())
                        .count())
                .isBetween(900L, 1100L);
        assertThat(IntStream.range(0, 10_000)
                        .filter(key -> draws.drawTraits(key).honesty() == Draws.Honesty.UNDER_REPORT)
                        .count())
                .isBetween(2850L, 3150L);
        assertThat(draws.drawRound(1, 2).reactionMicros())
                .isEqualTo(new Draws(createWorkload("")).drawRound(1, 2).reactionMicros())
                .isNotEqualTo(draws.drawRound(2, 1).reactionMicros())
                .isNotEqualTo(
                        new Draws(createWorkload("'seed': 6")).drawRound(1, 2).reactionMicros());
    }
}
