package io.fairbuzz.cli.fairness;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.fairbuzz.cli.fairness.Policy.Rule;
import io.fairbuzz.loadtest.workload.Workload;
import io.fairbuzz.loadtest.workload.WorkloadFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class PolicySimulationTest {
    @Test
    void rulesTunedToFastLinksChooseWrongWinners() throws IOException {
        assertThat(simulateRule(Rule.FIRST_ARRIVAL, 900, 0).getWrongWinnerCount())
                .isPositive();
        assertThat(simulateRule(Rule.TRAILING_WINDOW, 900, 0).getWrongWinnerCount())
                .isPositive();
        assertThat(simulateRule(Rule.MEDIAN_RTT, 900, 0).getWrongWinnerCount()).isPositive();
        assertThat(simulateRule(Rule.FAIRBUZZ, 900, 0).getUnfairPercent()).isZero();
    }

    @Test
    void waitIsOneRoundTripWhenEveryoneResponds() throws IOException {
        assertThat(simulateRule(Rule.FAIRBUZZ, 20, 0).getMeanWaitMillis()).isBetween(20.0, 22.1);
    }

    @Test
    void onlyTheOracleIgnoresVanishedPlayers() throws IOException {
        assertThat(simulateRule(Rule.ORACLE, 20, 0.01).getMeanWaitMillis()).isCloseTo(20, within(0.1));
        // About a quarter of the rulings await a vanished player, for 2.8 s after the last input.
        assertThat(simulateRule(Rule.FAIRBUZZ, 20, 0.01).getMeanWaitMillis()).isBetween(600.0, 850.0);
    }

    /** 70% of the players have a round trip of 20 ms, and the others one of {@code otherRttMillis}. */
    private static PolicyResult simulateRule(Rule rule, int otherRttMillis, double vanishShare) throws IOException {
        String json = """
                {"name": "test", "seed": 1, "rooms": 10, "players": 200, "rounds": 3, "round_interval_ms": 5000,
                 "prompt_spread_ms": 0, "room_size": {"distribution": "uniform"}, "question": {"answer_window_ms": 600},
                 "reaction_ms": {"distribution": "uniform", "min": 200, "max": 500}, "clock_drift_ppm": 0,
                 "links": [{"name": "fast", "share": 0.7, "rtt_ms": 20, "jitter_ms": 0},
                           {"name": "other", "share": 0.3, "rtt_ms": %s, "jitter_ms": 0}],
                 "behaviors": {"vanish": %s}}
                """.formatted(otherRttMillis, vanishShare);
        Workload workload = WorkloadFile.parseWorkload(json.getBytes(UTF_8), Path.of("test.json"), null);
        var policy = Policy.ofRule(rule.name(), rule);
        return PoliciesCommand.simulatePolicies(List.of(policy), workload, 1).get(policy);
    }
}
