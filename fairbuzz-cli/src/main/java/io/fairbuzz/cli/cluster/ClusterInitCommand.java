package io.fairbuzz.cli.cluster;

import io.fairbuzz.cli.launcher.ClusterDirectory;
import io.fairbuzz.server.auth.KeyFile;
import io.fairbuzz.server.config.Seed;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Generates the keys and the shared configuration of a cluster on several machines. */
@Command(
        name = "init",
        description = "Generates the keys and the configuration file for a cluster on several machines.")
final class ClusterInitCommand implements Callable<Integer> {
    @Option(
            names = "--output",
            required = true,
            paramLabel = "DIR",
            description = "Receives fairbuzz.properties and keys/.")
    private Path outputDirectory;

    @Option(
            names = "--seeds",
            split = ",",
            paramLabel = "NODE_ID@HOST:PORT",
            description =
                    "The 3 or 5 nodes, on different machines, that found the control group, with their node ports.")
    private List<String> seeds = new ArrayList<>();

    @Option(names = "--for-helm", description = "In place of --seeds, which the Helm chart supplies.")
    private boolean isForHelm;

    @Option(
            names = "--nodes",
            paramLabel = "N",
            description = "Places the first shards once N nodes have joined (default: the seed count).")
    private @Nullable Integer initialNodeCount;

    @Option(
            names = "--replication-factor",
            paramLabel = "3|5",
            defaultValue = "3",
            description = "Replicas of each shard (default: ${DEFAULT-VALUE}).")
    private String replicationFactor;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "Adds a setting to the file. Repeatable.")
    private Map<String, String> extraSettings = new HashMap<>();

    @ArgGroup(exclusive = false)
    private @Nullable RestoreOptions restore;

    @Override
    public Integer call() throws IOException {
        List<String> founders =
                seeds.stream().map(Seed::parse).map(Seed::nodeId).toList();
        if (isForHelm != seeds.isEmpty()) {
            throw new IllegalArgumentException("give exactly one of --seeds and --for-helm");
        }
        if (isForHelm && (initialNodeCount != null || !replicationFactor.equals("3"))) {
            throw new IllegalArgumentException(
                    "--for-helm takes neither --nodes nor --replication-factor; set the chart's replicationFactor");
        }
        if (!isForHelm && founders.size() != 3 && founders.size() != 5) {
            throw new IllegalArgumentException("--seeds needs 3 or 5 nodes, got " + String.join(",", seeds));
        }
        Map<String, String> settings = new HashMap<>();
        if (!isForHelm) {
            settings.put("cluster.seeds", String.join(",", seeds));
            settings.put("cluster.founders", String.join(",", founders));
            settings.put("cluster.replication_factor", replicationFactor);
        }
        if (initialNodeCount != null) {
            settings.put("cluster.initial_node_count", initialNodeCount.toString());
        }
        if (restore != null) {
            settings.putAll(restore.readSettings());
        }
        settings.putAll(extraSettings);
        ClusterDirectory directory = new ClusterDirectory(outputDirectory);
        directory.initializeCluster(settings, restore == null ? KeyFile.generate() : restore.readClientKeys());
        if (isForHelm) {
            System.out.printf(
                    "Keep %s, which holds secret keys, and create the chart's Secret:%n"
                            + "  kubectl create secret generic fairbuzz --from-file=%s --from-file=%s%n",
                    outputDirectory, directory.getConfigFile(), directory.getKeysDirectory());
            return 0;
        }
        System.out.printf(
                "Copy %s, which holds secret keys, to every machine. Then start each node:%n"
                        + "  fairbuzz node --config %s --node-id ID --host HOST --data-dir DIR%n",
                outputDirectory, directory.getConfigFile());
        return 0;
    }
}
