package io.fairbuzz.cli.launcher;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * How {@link LocalCluster} starts its nodes.
 *
 * @param directory holds the keys, and each node's configuration, log and data; an existing cluster in it is resumed
 * @param basePort the first of {@code 4 * nodeCount} ports, or {@link #ANY_FREE_PORTS}
 * @param serverCpus CPU numbers, divided among the nodes; empty for no affinity
 * @param jvmOptions appended to the default JVM options of each node
 * @param nodeSettings settings that override a node's defaults, such as {@code peer.advertise} and {@code
 *     peer.source_address}; called once for each node, before that node starts
 * @param warmUp whether the nodes warm up before they report ready
 */
public record LocalClusterOptions(
        Path directory,
        int nodeCount,
        int basePort,
        List<Integer> serverCpus,
        List<String> jvmOptions,
        Function<NodeSlot, Map<String, String>> nodeSettings,
        boolean warmUp) {
    public static final int ANY_FREE_PORTS = 0;
    private static final int MAX_NODE_COUNT = 1000;

    public LocalClusterOptions {
        if (nodeCount < 1 || nodeCount > MAX_NODE_COUNT) {
            throw new IllegalArgumentException("--nodes " + nodeCount + " is outside 1 to " + MAX_NODE_COUNT);
        }
        int maxBasePort = 65_536 - NodeSlot.PORTS_PER_NODE * nodeCount;
        if (basePort < 0 || basePort > maxBasePort) {
            throw new IllegalArgumentException("--base-port " + basePort + " is outside 0 to " + maxBasePort);
        }
        directory = directory.toAbsolutePath().normalize();
    }

    public static LocalClusterOptions of(Path directory, int nodeCount) {
        return new LocalClusterOptions(
                directory, nodeCount, ANY_FREE_PORTS, List.of(), List.of(), slot -> Map.of(), false);
    }

    /** Enables the warm-up unless the nodes must share cores, where it would cost much time and gain little. */
    public LocalClusterOptions withWarmUp() {
        int cpuCount = serverCpus.isEmpty() ? Runtime.getRuntime().availableProcessors() : serverCpus.size();
        return new LocalClusterOptions(
                directory, nodeCount, basePort, serverCpus, jvmOptions, nodeSettings, cpuCount >= nodeCount);
    }

    public LocalClusterOptions withBasePort(int port) {
        return new LocalClusterOptions(directory, nodeCount, port, serverCpus, jvmOptions, nodeSettings, warmUp);
    }

    /** Takes the CPUs in the syntax of {@code taskset -c}, such as {@code 0-7,16}. */
    public LocalClusterOptions withServerCpus(String cpuList) {
        return new LocalClusterOptions(
                directory, nodeCount, basePort, CpuList.parse(cpuList), jvmOptions, nodeSettings, warmUp);
    }

    public LocalClusterOptions withJvmOptions(List<String> options) {
        return new LocalClusterOptions(directory, nodeCount, basePort, serverCpus, options, nodeSettings, warmUp);
    }

    public LocalClusterOptions withNodeSettings(Function<NodeSlot, Map<String, String>> settings) {
        return new LocalClusterOptions(directory, nodeCount, basePort, serverCpus, jvmOptions, settings, warmUp);
    }
}
