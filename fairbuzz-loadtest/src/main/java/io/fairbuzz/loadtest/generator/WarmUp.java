package io.fairbuzz.loadtest.generator;

import io.fairbuzz.client.player.StandbyMode;
import io.fairbuzz.loadtest.workload.Population;
import io.fairbuzz.loadtest.workload.Workload;
import io.fairbuzz.loadtest.workload.WorkloadFile;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;

/**
 * Compiles the generator's code before round 1 by playing short rounds against a {@link WarmUpServer}. The cluster
 * under test gets no traffic from it, so the cluster's own first round stays cold.
 */
final class WarmUp {
    private static final int MAX_PLAYER_COUNT = 1000;
    private static final int MAX_ROUND_COUNT = 40;
    private static final long JOIN_TIMEOUT_MICROS = 30_000_000;

    private WarmUp() {}

    /** Takes 2 to 10 s, in proportion to the worker's player count. */
    static void warmUpJit(WorkerOptions options) throws IOException, InterruptedException {
        int workerPlayerCount = Population.countPeakPlayers(options.workload()) / options.workerCount();
        int playerCount = Math.clamp(workerPlayerCount / 4, 10, MAX_PLAYER_COUNT);
        String json = formatWorkload(playerCount, Math.clamp(workerPlayerCount / 125, 2, MAX_ROUND_COUNT));
        Workload workload = WorkloadFile.parseWorkload(json.getBytes(StandardCharsets.UTF_8), Path.of("warm-up"), null);
        try (WarmUpServer server = new WarmUpServer();
                Worker worker = new Worker(
                        new WorkerOptions(
                                workload,
                                new TargetCluster(server.getManifest(), null),
                                0,
                                1,
                                List.of(),
                                1,
                                List.of(),
                                StandbyMode.OFF),
                        _ -> {})) {
            worker.createPlayers();
            worker.joinPlayers(RunClock.getTimeMicros() + JOIN_TIMEOUT_MICROS);
            worker.playRounds(RunClock.getTimeMicros());
        }
        CompilerControl.waitUntilIdle();
    }

    /** Takes the branches of every behavior, because a branch that is first taken later discards compiled code. */
    private static String formatWorkload(int playerCount, int roundCount) {
        return """
            {"name": "warm_up", "seed": 1, "rooms": %s, "players": %s, "rounds": %s, "round_interval_ms": 125,
             "room_size": {"distribution": "zipf", "exponent": 1}, "question": {"answer_window_ms": 100},
             "reaction_ms": {"distribution": "uniform", "min": 5, "max": 102}, "clock_drift_ppm": 100,
             "links": [{"name": "stable", "share": 0.5, "rtt_ms": 1, "jitter_ms": 1},
                       {"name": "unstable", "share": 0.5, "rtt_ms": 2, "jitter_ms": 4,
                        "handoff": {"mean_interval_ms": 1000, "duration_ms": 100, "rtt_ms": 10}}],
             "behaviors": {"no_answer": 0.05, "vanish": 0.002, "reconnect": 0.03, "duplicate": 0.05,
                           "over_report": 0.02, "under_report": 0.02},
             "churn_per_round": 0.01}
            """.formatted(playerCount / 5, playerCount, roundCount);
    }
}
