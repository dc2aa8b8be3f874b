package io.fairbuzz.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fairbuzz.cli.launcher.JavaCommand;
import io.fairbuzz.loadtest.faults.Polling;
import io.fairbuzz.loadtest.history.HistoryFile;
import io.fairbuzz.loadtest.history.RoomHistory;
import io.fairbuzz.protocol.host.HostJson;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;

/** A {@code fairbuzz load} process with one round every 4 s. The property {@code fairbuzz.test.players} sets its size. */
record BackgroundLoad(Process process, Path logFile, int roundCount) implements AutoCloseable {
    private static final int PLAYER_COUNT = Integer.getInteger("fairbuzz.test.players", 1000);

    /** Returns once the first round has ended. */
    static BackgroundLoad startLoad(Path manifestFile, int roundCount) throws IOException, InterruptedException {
        return startLoad(manifestFile, roundCount, "{}");
    }

    /** The fields of the JSON object {@code overrides} replace those of the default workload. */
    static BackgroundLoad startLoad(Path manifestFile, int roundCount, String overrides)
            throws IOException, InterruptedException {
        ObjectNode workload = (ObjectNode) HostJson.MAPPER.readTree(formatWorkload(roundCount));
        workload.setAll((ObjectNode) HostJson.MAPPER.readTree(overrides));
        Path directory = Files.createTempDirectory(manifestFile.getParent(), "load-");
        Path workloadFile = Files.writeString(directory.resolve("workload.json"), workload.toString());
        Path logFile = directory.resolve("load.log");
        List<String> arguments =
                List.of("load", "--workload=" + workloadFile, "--output=" + directory, "--cluster=" + manifestFile);
        Process process = new ProcessBuilder(JavaCommand.buildCommand(List.of(), List.of(), arguments))
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile())
                .start();
        BackgroundLoad load = new BackgroundLoad(process, logFile, roundCount);
        load.waitForRound(1);
        return load;
    }

    void waitForRound(int round) throws IOException, InterruptedException {
        Polling.waitUntil(
                () -> hasEndedRound(round) || !process.isAlive(),
                "round " + round + " in " + logFile,
                Duration.ofMinutes(2));
    }

    record RulingWait(int roomIndex, int round, double maxMillis) {}

    List<RulingWait> readRulingWaits() throws IOException {
        List<List<String>> rows = Files.readAllLines(logFile.resolveSibling("rooms.csv")).stream()
                .map(line -> List.of(line.split(",", -1)))
                .toList();
        int waitIndex = rows.getFirst().indexOf("ruling_wait_max_ms");
        return rows.stream()
                .skip(1)
                .map(row -> new RulingWait(
                        Integer.parseInt(row.get(0)),
                        Integer.parseInt(row.get(2)),
                        Double.parseDouble(row.get(waitIndex))))
                .toList();
    }

    /** Returns the rooms of the first worker, which is the only one at the default size. */
    List<RoomHistory> readRooms() throws IOException {
        return HistoryFile.readRooms(logFile.resolveSibling("history-0.jsonl.gz"));
    }

    /** Asserts that rounds were still being played up to this call. */
    void assertStillPlaying() throws IOException {
        System.out.printf(
                "The load has ended %d of %d rounds%n",
                Files.readAllLines(logFile).stream()
                        .filter(line -> line.startsWith("Round "))
                        .count(),
                roundCount);
        assertThat(process.isAlive() && !hasEndedRound(roundCount - 1))
                .as(Files.readString(logFile))
                .isTrue();
    }

    /** Waits for the check of the history, which fails on any violation, wrong winner or refused eligible answer. */
    void assertPassed() throws IOException, InterruptedException {
        int exitCode = process.waitFor();
        String report = Files.readAllLines(logFile).stream()
                .filter(line -> !line.startsWith("Round "))
                .collect(Collectors.joining("\n"));
        System.out.println(report);
        assertThat(exitCode).as("exit code; %s has:%n%s", logFile, report).isZero();
    }

    @Override
    public void close() {
        process.destroyForcibly();
    }

    private boolean hasEndedRound(int round) throws IOException {
        return Files.readString(logFile).contains("Round " + round + " of");
    }

    private static String formatWorkload(int roundCount) {
        return """
            {"name": "membership", "seed": 61, "rooms": %d, "players": %d, "rounds": %d,
             "round_interval_ms": 4000, "prompt_spread_ms": 0,
             "room_size": {"distribution": "zipf", "exponent": 0.7, "max": 2000},
             "question": {"answer_window_ms": 700},
             "reaction_ms": {"distribution": "uniform", "min": 150, "max": 500},
             "links": [{"name": "wired", "share": 0.8, "rtt_ms": 20, "jitter_ms": 4},
                       {"name": "cellular", "share": 0.2, "rtt_ms": 90, "jitter_ms": 20,
                        "handoff": {"mean_interval_ms": 60000, "duration_ms": 1500, "rtt_ms": 850}}],
             "clock_drift_ppm": 50, "churn_per_round": 0.002,
             "behaviors": {"no_answer": 0.03, "reconnect": 0.005, "duplicate": 0.03}}
            """.formatted(PLAYER_COUNT / 40, PLAYER_COUNT, roundCount);
    }
}
