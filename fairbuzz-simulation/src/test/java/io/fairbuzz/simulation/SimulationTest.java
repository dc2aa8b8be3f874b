package io.fairbuzz.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.model.RefusalReason;
import io.fairbuzz.loadtest.check.Findings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SimulationTest {
    static final int DEFAULT_SEED_COUNT = 200;
    static final int CLIENT_OUTAGE_SEED_COUNT = 5;
    static final int PROMPT_DELAY_SEED_COUNT = 10;
    static final int WAIT_SEED_COUNT = Integer.getInteger("simulation.waitCount", 20);

    private static final long FIRST_SEED = Long.getLong("simulation.seed", 0);
    private static final long SEED_COUNT = Long.getLong("simulation.count", DEFAULT_SEED_COUNT);

    @Test
    void everySeedKeepsEveryPromise() throws IOException {
        SeedRunner runner = new SeedRunner();
        runner.runSeeds(FIRST_SEED, SEED_COUNT);

        assertThat(runner.describeFailures(Path.of("target"))).isEmpty();
        if (SEED_COUNT >= 200) {
            assertThat(runner.counters.keySet()).as("exercised cases").containsAll(listExpectedCounters());
        }
    }

    @Test
    void longClientOutageLosesNoAnswer() {
        for (long seed = 0; seed < CLIENT_OUTAGE_SEED_COUNT; seed++) {
            Simulation.Result result = Simulation.runClientOutage(seed, false);

            assertThat(result.violation()).isNull();
            assertThat(result.counters()).doesNotContainKey("history.WALL_TIME_LIMIT_RULINGS");
        }
    }

    @Test
    void delayedPromptsBreakNoPromise() {
        for (long seed = 0; seed < PROMPT_DELAY_SEED_COUNT; seed++) {
            assertThat(Simulation.runPromptDelays(seed, false).violation()).isNull();
        }
    }

    @ParameterizedTest
    @EnumSource
    void waitFollowsTheTable(WaitScenario scenario) {
        for (long seed = 0; seed < WAIT_SEED_COUNT; seed++) {
            assertThat(WaitSimulation.runScenario(scenario.name(), seed, false).violation())
                    .as("seed %d", seed)
                    .isNull();
        }
    }

    @ParameterizedTest
    @EnumSource
    void largeGatewaysKeepTheWinner(WaitScenario scenario) {
        for (long seed = 0; seed < WAIT_SEED_COUNT / 4; seed++) {
            assertThat(WaitSimulation.runOnLargeGateways(scenario.name(), seed, false)
                            .violation())
                    .as("seed %d", seed)
                    .isNull();
        }
    }

    @Test
    void largeGatewaysKeepEveryPromise() throws IOException {
        SeedRunner runner = new SeedRunner(Game.Kind.LARGE_GATEWAYS);
        runner.runSeeds(FIRST_SEED, Math.ceilDiv(SEED_COUNT, 4));

        assertThat(runner.describeFailures(Path.of("target"))).isEmpty();
    }

    @Test
    void seedDeterminesTheTrace() {
        Set<List<String>> traces = new HashSet<>();
        for (long seed = 0; seed < 4; seed++) {
            Simulation.Result result = Simulation.runSeed(seed, true);

            assertThat(Simulation.runSeed(seed, true).trace())
                    .hasSizeGreaterThan(100)
                    .isEqualTo(result.trace());
            assertThat(Simulation.runSeed(seed, false).counters()).isEqualTo(result.counters());
            traces.add(result.trace());
        }
        assertThat(traces).hasSize(4);
    }

    private static List<String> listExpectedCounters() {
        return Stream.of(
                        Stream.of(Fault.Kind.values()).map(kind -> "fault." + kind),
                        Stream.of(SimulatedPlayer.Disruption.values()).map(disruption -> "player." + disruption),
                        Stream.of(ProxyStall.Direction.values()).map(direction -> "stall." + direction),
                        Stream.of(RefusalReason.values()).map(reason -> "reply." + RulingFrames.formatName(reason)),
                        Stream.of(
                                        Findings.Counter.ELIGIBLE_ANSWERS,
                                        Findings.Counter.HONEST_WINNERS_VERIFIED,
                                        Findings.Counter.UNDER_REPORT_WINNERS_FLAGGED)
                                .map(counter -> "history." + counter),
                        Stream.of(
                                "answer.undisturbed_despite_fault",
                                "player.hedged",
                                "player.promoted",
                                "player.standby_prompted",
                                "raft.disk_rolled_back",
                                "raft.snapshot_installed"),
                        Stream.of(
                                "ruling.buzzer_cutoff",
                                "ruling.tie",
                                "ruling.echo_winner",
                                "outcome.winner_past_cutoff",
                                "outcome.late_winner"))
                .flatMap(Function.identity())
                .toList();
    }
}
