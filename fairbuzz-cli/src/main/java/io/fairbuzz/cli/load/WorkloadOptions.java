package io.fairbuzz.cli.load;

import io.fairbuzz.cli.launcher.JavaCommand;
import io.fairbuzz.client.player.StandbyMode;
import io.fairbuzz.loadtest.faults.RandomFaults;
import io.fairbuzz.loadtest.generator.TargetCluster;
import io.fairbuzz.loadtest.generator.WorkerSizing;
import io.fairbuzz.loadtest.report.OutputDirectory;
import io.fairbuzz.loadtest.workload.Workload;
import io.fairbuzz.loadtest.workload.WorkloadFile;
import io.fairbuzz.protocol.cluster.ClusterManifest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * The options of {@code load} and its subcommands. The accessors check for required options, because picocli would
 * require those of {@code load} before a subcommand too.
 */
final class WorkloadOptions {
    @Option(names = "--workload", paramLabel = "FILE", description = "The workload file. Required.")
    private @Nullable Path workloadFile;

    @Option(names = "--output", paramLabel = "DIR", description = "Receives the history and report.json.")
    private @Nullable Path outputDirectory;

    @Option(names = "--cluster", paramLabel = "MANIFEST", description = "The cluster.json of a running cluster.")
    @Nullable
    Path manifestFile;

    @Option(names = "--trusted-certificates", paramLabel = "FILE", description = "PEM certificates to trust for TLS.")
    @Nullable
    Path trustedCertificatesFile;

    @Option(names = "--rounds", paramLabel = "N", description = "Replaces the workload's number of rounds.")
    private @Nullable Integer roundCount;

    @Option(
            names = "--random-faults",
            paramLabel = "SEED",
            description = "Replaces the workload's faults with one random fault in each round.")
    private @Nullable Long faultSeed;

    @Option(
            names = "--workers",
            paramLabel = "N",
            description = "The number of worker processes. Default: one for each 16,000 sockets.")
    private @Nullable Integer workerCount;

    @Option(
            names = "--standby",
            paramLabel = "MODE",
            description = "Which players keep a connection to a second node: always (default), slow_links or off.")
    StandbyMode standbyMode = StandbyMode.ALWAYS;

    Workload readWorkload() throws IOException {
        Workload workload = WorkloadFile.readWorkload(requireOption(workloadFile, "--workload"), roundCount);
        return faultSeed == null
                ? workload
                : workload.withFaults(
                        RandomFaults.generate(faultSeed, workload.roundCount(), workload.roundIntervalMicros() / 1000));
    }

    TargetCluster readCluster() throws IOException {
        return new TargetCluster(
                ClusterManifest.readFile(requireOption(manifestFile, "--cluster")), trustedCertificatesFile);
    }

    int getWorkerCount(Workload workload) {
        if (workerCount != null && workerCount < 1) {
            throw new IllegalArgumentException("--workers must be at least 1, but is " + workerCount);
        }
        return workerCount == null ? WorkerSizing.computeWorkerCount(workload, standbyMode) : workerCount;
    }

    OutputDirectory getOutput(Workload workload) {
        return new OutputDirectory(requireOption(outputDirectory, "--output"), workload, getWorkerCount(workload));
    }

    /** Returns the command of a JVM that is tuned for a worker and runs {@code load worker} with these options. */
    List<String> buildWorkerCommand(Workload workload, List<Integer> cpus, List<String> workerArguments) {
        List<String> jvmOptions = new ArrayList<>(WorkerSizing.buildJvmOptions(workload, getWorkerCount(workload)));
        Pattern.compile("\\S+")
                .matcher(System.getenv().getOrDefault("FAIRBUZZ_WORKER_JAVA_OPTIONS", ""))
                .results()
                .forEach(option -> jvmOptions.add(option.group()));
        List<String> arguments = new ArrayList<>(List.of("load", "worker", "--child"));
        addArgument(arguments, "--workload", workloadFile);
        addArgument(arguments, "--output", outputDirectory);
        addArgument(arguments, "--trusted-certificates", trustedCertificatesFile);
        addArgument(arguments, "--rounds", roundCount);
        addArgument(arguments, "--random-faults", faultSeed);
        addArgument(arguments, "--standby", standbyMode);
        addArgument(arguments, "--workers", getWorkerCount(workload));
        arguments.addAll(workerArguments);
        return JavaCommand.buildCommand(cpus, jvmOptions, arguments);
    }

    static <T> T requireOption(@Nullable T value, String name) {
        if (value == null) {
            throw new IllegalArgumentException("missing required option " + name);
        }
        return value;
    }

    private static void addArgument(List<String> arguments, String name, @Nullable Object value) {
        if (value != null) {
            arguments.add(name + "=" + value);
        }
    }
}
