package io.fairbuzz.cli.fairness;

import io.fairbuzz.cli.demo.DemoCluster;
import io.fairbuzz.cli.launcher.LocalClusterOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Option;

/** The options of an experiment on a local cluster of three nodes. */
@SuppressWarnings("NullAway.Init")
final class ExperimentOptions {
    @Option(
            names = "--output",
            required = true,
            paramLabel = "DIR",
            description = "Receives the results and the cluster's files.")
    Path outputDirectory;

    @Option(names = "--seed", paramLabel = "N", description = "Fixes every draw. Default: 1.")
    long seed = 1;

    DemoCluster startCluster() throws IOException, InterruptedException {
        Path directory = Files.createTempDirectory(Files.createDirectories(outputDirectory), "cluster-");
        System.out.println("Starting 3 nodes in " + directory);
        return DemoCluster.start(LocalClusterOptions.of(directory, 3));
    }

    void writeTable(String fileName, List<String> lines) throws IOException {
        lines.forEach(System.out::println);
        Files.write(outputDirectory.resolve(fileName), lines);
    }
}
