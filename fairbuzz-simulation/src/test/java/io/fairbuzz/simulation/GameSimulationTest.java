package io.fairbuzz.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** The games in which rooms depend on each other. Each has seeds of its own. */
class GameSimulationTest {
    static final int DEFAULT_SEED_COUNT = 60;

    private static final long FIRST_SEED = Long.getLong("simulation.seed", 0);
    static final long SEED_COUNT = Long.getLong("simulation.count", DEFAULT_SEED_COUNT);

    @Test
    void bulkOpeningsRevealNothingEarly() throws IOException {
        runSeeds(
                Game.Kind.BULK_OPENINGS,
                "ruling.withheld",
                "host.awaited_release",
                "host.release",
                "bulk.undisturbed_answer",
                "history.HONEST_WINNERS_VERIFIED");
    }

    @Test
    void showsKeepEveryPromise() throws IOException {
        runSeeds(
                Game.Kind.SHOW,
                "show.huge_game",
                "show.visible_rooms",
                "show.scheduled",
                "show.release",
                "show.elimination",
                "show.disqualification",
                "show.VOIDED",
                "show.CLOSED_BY_HOST",
                "history.HONEST_WINNERS_VERIFIED");
    }

    private static void runSeeds(Game.Kind kind, String... expectedCounters) throws IOException {
        SeedRunner runner = new SeedRunner(kind);
        runner.runSeeds(FIRST_SEED, SEED_COUNT);

        assertThat(runner.describeFailures(Path.of("target"))).isEmpty();
        if (SEED_COUNT >= DEFAULT_SEED_COUNT) {
            assertThat(runner.counters).as("exercised cases").containsKeys(expectedCounters);
        }
    }
}
