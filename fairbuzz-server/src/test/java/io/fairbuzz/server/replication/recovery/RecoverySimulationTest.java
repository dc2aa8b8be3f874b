package io.fairbuzz.server.replication.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Runs seeds of {@link GroupSimulation}. {@code -Drecovery.seed=N -Drecovery.count=1} prints the trace of one. */
@Tag("slow")
class RecoverySimulationTest {
    private static final long FIRST_SEED = Long.getLong("recovery.seed", 1);
    private static final long SEED_COUNT = Long.getLong("recovery.count", 1000);

    private final Map<String, Long> counters = new ConcurrentSkipListMap<>();
    private final Map<Long, String> violationsBySeed = new ConcurrentSkipListMap<>();

    @Test
    void everySeedKeepsTheInvariants() {
        LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT).parallel().forEach(this::runSeed);

        System.out.println(counters);
        assertThat(violationsBySeed).isEmpty();
        if (SEED_COUNT >= 100) {
            assertThat(counters).containsKeys("move completes", "confirm-disk succeeds", "recover resets the history");
        }
    }

    private void runSeed(long seed) {
        GroupSimulation simulation = new GroupSimulation(seed, SEED_COUNT == 1);
        try {
            simulation.run();
        } catch (RecoveryInvariants.Violation violation) {
            violationsBySeed.put(seed, violation.getMessage());
            counters.merge("violated " + violation.invariant, 1L, Long::sum);
        }
        simulation.traceLines.forEach(System.out::println);
        simulation.counters.forEach((name, count) -> counters.merge(name, count, Long::sum));
    }
}
