package io.fairbuzz.cli.load;

import io.fairbuzz.cli.launcher.CpuList;
import io.fairbuzz.cli.launcher.LocalCluster;
import io.fairbuzz.cli.launcher.LocalClusterOptions;
import io.fairbuzz.client.player.StandbyMode;
import io.fairbuzz.loadtest.faults.Fault;
import io.fairbuzz.loadtest.faults.Regions;
import io.fairbuzz.loadtest.generator.Coordinator;
import io.fairbuzz.loadtest.generator.ThreadPriorities;
import io.fairbuzz.loadtest.generator.WorkerSizing;
import io.fairbuzz.loadtest.report.OutputDirectory;
import io.fairbuzz.loadtest.report.Report;
import io.fairbuzz.loadtest.workload.Population;
import io.fairbuzz.loadtest.workload.Workload;
import io.fairbuzz.protocol.cluster.ClusterManifest;
import io.fairbuzz.server.storage.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs a workload with all workers on this machine. */
@Command(
        name = "load",
        description =
                "Plays a workload, checks the history and writes report.json. Exits with 1 if a promise is broken.",
        subcommands = {CreateRoomsCommand.class, WorkerCommand.class, MergeCommand.class})
public final class LoadCommand implements Callable<Integer> {
    private static final int DEFAULT_NODE_COUNT = 3;
    private static final int MAX_THREADS_PER_WORKER = 8;

    // From either density, a burst saturates CPUs that nodes and workers share for about a second or more.
    private static final int SATURATING_PLAYERS_PER_CPU = 3_500;
    private static final int SATURATING_NODES_PER_CPU = 3;

    /** On saturated CPUs a late node only delays rulings, but a late worker looks like a slow link. */
    private static final int NODE_NICE_VALUE = 10;

    @Mixin
    private final WorkloadOptions options = new WorkloadOptions();

    @Option(
            names = "--nodes",
            paramLabel = "N",
            description = "The size of the local cluster. Default: 3, or what a drain or the open-file limit needs.")
    private @Nullable Integer nodeCount;

    @Option(names = "--base-port", paramLabel = "PORT", description = "The local cluster's first port. Default: any.")
    private int basePort = LocalClusterOptions.ANY_FREE_PORTS;

    @Option(
            names = "--server-cpus",
            paramLabel = "LIST",
            description = "The CPUs of the nodes, such as 0-15. The workers use the others.")
    private @Nullable String serverCpus;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (options.manifestFile != null && nodeCount != null) {
            throw new IllegalArgumentException("--nodes and --cluster exclude each other");
        }
        OutputDirectory output = options.getOutput(options.readWorkload());
        output.deleteResults();
        return printReport(
                options.manifestFile == null ? runOnLocalCluster(output) : runWorkload(output, options.manifestFile),
                output);
    }

    /** Returns the exit code. */
    static int printReport(Report report, OutputDirectory output) {
        report.formatLines().forEach(System.out::println);
        System.out.println("Wrote " + output.path().resolve("report.json"));
        return report.hasPassed() ? 0 : 1;
    }

    /** Keeps the cluster's logs and data only if the run fails. */
    private Report runOnLocalCluster(OutputDirectory output) throws IOException, InterruptedException {
        int playerCount = Population.countPeakPlayers(output.workload());
        long minSize = Math.max(1, Math.ceilDiv(playerCount, WorkerSizing.getOpenFileLimit() * 9 / 10));
        int size = Objects.requireNonNullElse(
                nodeCount,
                computeDefaultNodeCount(output.workload(), options.standbyMode, WorkerSizing.getOpenFileLimit()));
        if (size < minSize) {
            throw new IllegalArgumentException("--nodes must be at least " + minSize + " for " + playerCount
                    + " players with a limit of " + WorkerSizing.getOpenFileLimit() + " open files, but is " + size);
        }
        Path directory = Files.createTempDirectory(output.path(), "cluster-");
        LocalClusterOptions clusterOptions =
                LocalClusterOptions.of(directory, size).withBasePort(basePort);
        if (output.workload().hasRegions()) {
            clusterOptions =
                    clusterOptions.withNodeSettings(slot -> Map.of("node.zone", Regions.getZone(slot.index())));
        }
        System.out.println("Starting " + size + " nodes in " + directory);
        Report report;
        try (LocalCluster cluster = LocalCluster.start(
                (serverCpus == null ? clusterOptions : clusterOptions.withServerCpus(serverCpus)).withWarmUp())) {
            if (serverCpus == null && saturatesSharedCpus(playerCount, size)) {
                System.out.println(
                        "Nodes and workers will saturate the CPUs, so the nodes run at nice value " + NODE_NICE_VALUE);
                for (ClusterManifest.NodeEntry node : cluster.getManifest().nodes()) {
                    ThreadPriorities.setNiceValue(node.pid(), NODE_NICE_VALUE, _ -> true);
                }
            }
            report = runWorkload(output, cluster.getManifestFile());
        }
        if (report.hasPassed()) {
            Directories.deleteRecursively(directory);
        }
        return report;
    }

    /** Leaves a fifth of each node's open files unused, and a tenth after the loss of one node in a workload with faults. */
    static int computeDefaultNodeCount(Workload workload, StandbyMode standbyMode, long openFileLimit) {
        long socketCount =
                (long) Population.countPeakPlayers(workload) * WorkerSizing.countConnectionsPerPlayer(standbyMode);
        boolean hasDrain = workload.faults().stream().anyMatch(fault -> fault.action() == Fault.Action.DRAIN);
        long capacityCount = Math.max(
                Math.ceilDiv(socketCount, openFileLimit * 8 / 10),
                workload.faults().isEmpty() ? 0 : 1 + Math.ceilDiv(socketCount, openFileLimit * 9 / 10));
        return (int) Math.max(DEFAULT_NODE_COUNT + (hasDrain ? 1 : 0), capacityCount);
    }

    private Report runWorkload(OutputDirectory output, Path manifestFile) throws IOException, InterruptedException {
        List<Integer> cpus = listWorkerCpus();
        Coordinator.WorkerCommandBuilder commandBuilder = (workerIndex, roomIds) -> {
            List<Integer> share = CpuList.selectShare(cpus, workerIndex, output.workerCount());
            int cpuCount = share.isEmpty()
                    ? Runtime.getRuntime().availableProcessors() / 2 / output.workerCount()
                    : share.size();
            int threadCount = Math.clamp(cpuCount, 1, MAX_THREADS_PER_WORKER);
            return options.buildWorkerCommand(
                    output.workload(),
                    share,
                    WorkerCommand.listArguments(manifestFile, workerIndex, roomIds, threadCount));
        };
        boolean keepsCluster = options.manifestFile != null;
        return new Coordinator(
                        output,
                        manifestFile,
                        options.trustedCertificatesFile,
                        keepsCluster,
                        commandBuilder,
                        System.out::println)
                .runWorkload();
    }

    private static boolean saturatesSharedCpus(int playerCount, int nodeCount) {
        int cpuCount = Runtime.getRuntime().availableProcessors();
        return playerCount >= SATURATING_PLAYERS_PER_CPU * cpuCount || nodeCount >= SATURATING_NODES_PER_CPU * cpuCount;
    }

    /** Returns the CPUs of this process that the nodes do not use. An empty list sets no affinity. */
    private List<Integer> listWorkerCpus() throws IOException {
        if (serverCpus == null) {
            return List.of();
        }
        List<Integer> nodeCpus = CpuList.parse(serverCpus);
        return CpuList.readAllowedCpus().stream()
                .filter(cpu -> !nodeCpus.contains(cpu))
                .toList();
    }
}
