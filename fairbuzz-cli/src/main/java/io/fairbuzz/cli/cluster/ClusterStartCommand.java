package io.fairbuzz.cli.cluster;

import io.fairbuzz.cli.launcher.LocalCluster;
import io.fairbuzz.cli.launcher.LocalClusterOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs a {@link LocalCluster} in the foreground. */
@Command(name = "start", description = "Starts node processes on loopback, and stops them on SIGTERM or Ctrl-C.")
final class ClusterStartCommand implements Callable<Integer> {
    @Option(names = "--nodes", paramLabel = "N", description = "Node count (default: as many as DIR holds, or 3).")
    private @Nullable Integer nodeCount;

    @Option(
            names = "--data-dir",
            required = true,
            paramLabel = "DIR",
            description = "Holds keys, logs, data and cluster.json. An existing cluster in it is resumed.")
    private Path directory;

    @Option(
            names = "--base-port",
            paramLabel = "P",
            defaultValue = "7400",
            description = "Uses ports P to P+4N-1; 0 picks free ones (default: ${DEFAULT-VALUE}).")
    private int basePort;

    @Option(names = "--server-cpus", paramLabel = "LIST", description = "CPUs to divide among the nodes, such as 0-15.")
    private @Nullable String serverCpus;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "Overrides a setting of every node. Repeatable.")
    private Map<String, String> overrides = new HashMap<>();

    @ArgGroup(exclusive = false)
    private @Nullable RestoreOptions restore;

    @Override
    public Integer call() throws IOException, InterruptedException {
        int storedNodeCount = LocalCluster.countStoredNodes(directory);
        int count = nodeCount != null ? nodeCount : storedNodeCount > 0 ? storedNodeCount : 3;
        if (count < storedNodeCount) {
            throw new IllegalArgumentException(
                    "--nodes " + count + " is less than the " + storedNodeCount + " nodes stored in " + directory);
        }
        if (restore != null) {
            // --for-backup refuses an initialized directory, so a port conflict must not leave one.
            if (basePort != LocalClusterOptions.ANY_FREE_PORTS) {
                LocalCluster.requireFreePorts(basePort, count);
            }
            LocalCluster.initializeDirectory(directory, count, restore.readSettings(), restore.readClientKeys());
        }
        LocalClusterOptions options =
                LocalClusterOptions.of(directory, count).withBasePort(basePort).withNodeSettings(slot -> overrides);
        try (LocalCluster cluster =
                LocalCluster.start((serverCpus == null ? options : options.withServerCpus(serverCpus)).withWarmUp())) {
            cluster.getManifest()
                    .nodes()
                    .forEach(node -> System.out.printf(
                            "%s  %s  pid %d  %s%n",
                            node.nodeId(), node.httpUrl(), node.pid(), cluster.getLogFile(node.nodeId())));
            System.out.println("The cluster is ready. Its API key is in " + cluster.getManifestFile());
            Thread.currentThread().join();
        }
        return 0;
    }
}
