package io.fairbuzz.cli.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.loadtest.faults.Polling;
import io.fairbuzz.protocol.cluster.ClusterManifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;

/** Runs the {@code fairbuzz} command of an earlier release, whose path .ci/run passes in the environment variable {@code variable}. */
public record ReleasedLauncher(String variable, Path logDirectory) {
    /** A running {@code cluster start}. Closing it stops every node. */
    record Cluster(Process launcher, Path manifestFile) implements AutoCloseable {
        ClusterManifest getManifest() throws IOException {
            return ClusterManifest.readFile(manifestFile);
        }

        @Override
        public void close() {
            launcher.destroy();
            launcher.onExit().join();
        }
    }

    /** Returns the directory with the jars of the release that {@code variable} names. */
    public static Path findLibraryDirectory(String variable) throws IOException {
        try (Stream<Path> builds = Files.list(Path.of(System.getenv(variable)).resolveSibling("../target/launcher"))) {
            return builds.filter(Files::isDirectory).findFirst().orElseThrow();
        }
    }

    /** Starts a cluster in {@code directory}, or resumes the one there, and waits until it is ready. */
    Cluster startCluster(Path directory, int nodeCount, String... options) throws Exception {
        Path manifestFile = directory.resolve(ClusterManifest.FILE_NAME);
        Files.deleteIfExists(manifestFile);
        Stream<String> arguments = Stream.of(
                "cluster",
                "start",
                "--nodes=" + nodeCount,
                "--base-port=0",
                "--data-dir=" + directory,
                "--set=node.warm_up_ms=0");
        var cluster = new Cluster(
                startProcess(logDirectory.resolve(variable + ".log"), Stream.concat(arguments, Stream.of(options))),
                manifestFile);
        try {
            Polling.waitUntil(() -> Files.exists(manifestFile), "cluster.json", Duration.ofSeconds(90));
            return cluster;
        } catch (Exception exception) {
            cluster.close();
            throw exception;
        }
    }

    /** Returns the command's output. */
    String runCommand(boolean expectsSuccess, String... arguments) throws Exception {
        Path outputFile = logDirectory.resolve("output");
        int exitCode = startProcess(outputFile, Stream.of(arguments)).waitFor();
        String output = Files.readString(outputFile);
        assertThat(exitCode == 0).as(output).isEqualTo(expectsSuccess);
        return output;
    }

    private Process startProcess(Path outputFile, Stream<String> arguments) throws IOException {
        return new ProcessBuilder(Stream.concat(Stream.of(System.getenv(variable)), arguments)
                        .toList())
                .redirectErrorStream(true)
                .redirectOutput(outputFile.toFile())
                .start();
    }
}
