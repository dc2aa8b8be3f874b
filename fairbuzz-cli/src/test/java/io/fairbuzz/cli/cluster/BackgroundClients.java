package io.fairbuzz.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.loadtest.faults.Polling;
import io.fairbuzz.protocol.cluster.ClusterManifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Programs from {@code earlier-clients}, which print "Played" after each game, and stop at the end of their standard input. */
final class BackgroundClients implements AutoCloseable {
    private final Map<Path, Process> processesByLogFile = new HashMap<>();

    /** Appends the API key and the nodes' URLs to each command. */
    BackgroundClients(Map<String, List<String>> commandsByName, ClusterManifest manifest, Path logDirectory)
            throws IOException {
        for (Map.Entry<String, List<String>> program : commandsByName.entrySet()) {
            List<String> command = new ArrayList<>(program.getValue());
            command.add(manifest.apiKey());
            manifest.nodes().forEach(node -> command.add(node.httpUrl()));
            Path logFile = logDirectory.resolve(program.getKey() + ".log");
            processesByLogFile.put(
                    logFile,
                    new ProcessBuilder(command)
                            .redirectErrorStream(true)
                            .redirectOutput(logFile.toFile())
                            .start());
        }
    }

    /** Waits until each program has played a game that began after this call. */
    void waitForFurtherGames() throws Exception {
        Map<Path, Long> expectedCounts = new HashMap<>();
        for (Path logFile : processesByLogFile.keySet()) {
            expectedCounts.put(logFile, countGames(logFile) + 2);
        }
        for (Path logFile : processesByLogFile.keySet()) {
            Process process = processesByLogFile.get(logFile);
            Polling.waitUntil(
                    () -> countGames(logFile) >= expectedCounts.get(logFile) || !process.isAlive(),
                    "a game in " + logFile,
                    Duration.ofSeconds(90));
            assertThat(process.isAlive()).as(Files.readString(logFile)).isTrue();
        }
    }

    /** Ends the programs after their current games. */
    void assertPassed() throws IOException, InterruptedException {
        for (Map.Entry<Path, Process> program : processesByLogFile.entrySet()) {
            program.getValue().getOutputStream().close();
            int exitCode = program.getValue().waitFor();
            assertThat(exitCode).as(Files.readString(program.getKey())).isZero();
            System.out.println("Games in " + program.getKey().getFileName() + ": " + countGames(program.getKey()));
        }
    }

    @Override
    public void close() {
        processesByLogFile.values().forEach(Process::destroyForcibly);
    }

    private static long countGames(Path logFile) throws IOException {
        return Files.readAllLines(logFile).stream().filter("Played"::equals).count();
    }
}
