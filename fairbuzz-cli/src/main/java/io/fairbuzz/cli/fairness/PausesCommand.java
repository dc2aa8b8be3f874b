package io.fairbuzz.cli.fairness;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fairbuzz.cli.demo.DemoCluster;
import io.fairbuzz.cli.load.LoadCommand;
import io.fairbuzz.loadtest.faults.Fault;
import io.fairbuzz.loadtest.history.HistoryFile;
import io.fairbuzz.loadtest.history.RoomHistory;
import io.fairbuzz.protocol.host.HostJson;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "pauses",
        description = "Plays one seed on a local cluster twice without pauses and once with 200 ms SIGSTOPs, and writes"
                + " pauses.md. Exits with 1 if a pause changes a ranking or shifts the delay estimates.")
final class PausesCommand implements Callable<Integer> {
    private static final long MAX_EXCESS_SHIFT_MILLIS = 5;

    @Mixin
    private final ExperimentOptions options = new ExperimentOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        ObjectNode workload;
        try (InputStream input = PausesCommand.class.getResourceAsStream("pauses.json")) {
            workload = HostJson.MAPPER.readValue(input, ObjectNode.class).put("seed", options.seed);
        }
        List<Fault> faults = List.of(HostJson.MAPPER.treeToValue(workload.get("faults"), Fault[].class));
        ObjectNode controlWorkload = workload.deepCopy().without("faults");
        try (DemoCluster cluster = options.startCluster()) {
            List<RoundObservation> control = runWorkload(cluster, "control", controlWorkload, faults);
            List<RoundObservation> paused = runWorkload(cluster, "paused", workload, faults);
            List<RoundObservation> repeat = runWorkload(cluster, "repeat", controlWorkload, faults);
            List<String> lines = new ArrayList<>(List.of(
                    "| Paused node | Offset, ms | Answers that met the pause | Changed results "
                            + "| Estimate shift p99, ms | Run-to-run noise p99, ms | Verdict |",
                    "|---|---|---|---|---|---|---|"));
            boolean allPassed = true;
            for (int index = 0; index < faults.size(); index++) {
                Fault fault = faults.get(index);
                long pausedAnswerCount = paused.get(index).pausedAnswerCount();
                long changedCount = paused.get(index).countChangedResults(control.get(index));
                long shiftMillis = paused.get(index).computeShiftMillis(control.get(index));
                long noiseMillis = repeat.get(index).computeShiftMillis(control.get(index));
                boolean passed = pausedAnswerCount > 0
                        && changedCount == 0
                        && shiftMillis - noiseMillis <= MAX_EXCESS_SHIFT_MILLIS;
                allPassed &= passed;
                lines.add("| %s | %s | %s | %s | %s | %s | %s |"
                        .formatted(
                                fault.target().getJsonName(),
                                fault.offsetMs(),
                                pausedAnswerCount,
                                changedCount,
                                shiftMillis,
                                noiseMillis,
                                passed ? "passed" : "FAILED"));
            }
            options.writeTable("pauses.md", lines);
            return allPassed ? 0 : 1;
        }
    }

    /** Returns one observation for each element of {@code faults}. */
    private List<RoundObservation> runWorkload(
            DemoCluster cluster, String name, ObjectNode workload, List<Fault> faults) throws IOException {
        Path directory = Files.createDirectories(options.outputDirectory.resolve(name));
        Path workloadFile = Files.writeString(directory.resolve("workload.json"), workload.toPrettyString());
        int exitCode = new CommandLine(new LoadCommand())
                .execute(
                        "--workload=" + workloadFile,
                        "--output=" + directory,
                        "--workers=1",
                        "--cluster=" + cluster.launcher().getManifestFile());
        if (exitCode != 0) {
            throw new IOException("the load run in " + directory + " failed with exit code " + exitCode);
        }
        List<RoomHistory> rooms = HistoryFile.readRooms(directory.resolve("history-0.jsonl.gz"));
        return faults.stream()
                .map(fault -> RoundObservation.readRound(cluster.host(), rooms, fault.round()))
                .toList();
    }
}
