package io.fairbuzz.cli.launcher;

import io.fairbuzz.protocol.cluster.ClusterManifest;
import io.fairbuzz.server.auth.KeyFile;
import io.fairbuzz.server.config.Settings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A cluster of node processes on loopback, each labelled as its own machine. It never restarts a node by itself.
 * {@link #close()}, which also runs at JVM shutdown, stops the processes that this object started, and any
 * node whose PID another program has written to {@code cluster.json}.
 */
public final class LocalCluster implements AutoCloseable {
    private static final int MAX_SEED_COUNT = 5;
    /** With automatically chosen ports, the range has room for this many added nodes. */
    private static final int SPARE_SLOT_COUNT = 16;

    private static final Duration READY_TIMEOUT = Duration.ofMinutes(3);
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(6);

    private final LocalClusterOptions options;
    private final ClusterDirectory directory;
    private final int basePort;
    private final FileChannel lockChannel;
    private final List<LocalNode> nodes = new CopyOnWriteArrayList<>();
    private final List<String> seeds = new ArrayList<>();
    private boolean closed;

    private LocalCluster(LocalClusterOptions options, int basePort, FileChannel lockChannel) {
        this.options = options;
        this.directory = new ClusterDirectory(options.directory());
        this.basePort = basePort;
        this.lockChannel = lockChannel;
    }

    /** Starts or resumes a cluster, and returns once every node is ready and {@code cluster.json} is written. */
    public static LocalCluster start(LocalClusterOptions options) throws IOException, InterruptedException {
        int basePort = options.basePort() != LocalClusterOptions.ANY_FREE_PORTS
                ? options.basePort()
                : PortRanges.findFreeRange(NodeSlot.PORTS_PER_NODE * (options.nodeCount() + SPARE_SLOT_COUNT));
        LocalCluster cluster = new LocalCluster(options, basePort, lockDirectory(options.directory()));
        Runtime.getRuntime().addShutdownHook(new Thread(cluster::close, "local-cluster-shutdown"));
        try {
            if (!cluster.directory.isInitialized()) {
                initializeDirectory(options.directory(), options.nodeCount(), Map.of());
            }
            requireFreePorts(basePort, options.nodeCount());
            Files.deleteIfExists(cluster.getManifestFile());
            cluster.addNodes(options.nodeCount());
            return cluster;
        } catch (IOException | InterruptedException | RuntimeException exception) {
            cluster.close();
            throw exception;
        }
    }

    /**
     * Generates the keys and the shared configuration of a local cluster without starting it. The founders are the
     * first three nodes. {@code extraSettings} are stored for good.
     */
    public static void initializeDirectory(Path directory, int nodeCount, Map<String, String> extraSettings)
            throws IOException {
        initializeDirectory(directory, nodeCount, extraSettings, KeyFile.generate());
    }

    public static void initializeDirectory(
            Path directory, int nodeCount, Map<String, String> extraSettings, KeyFile clientKeys) throws IOException {
        List<NodeSlot> founders = IntStream.range(0, Math.min(nodeCount, 3))
                .mapToObj(index -> new NodeSlot(index, 7400))
                .toList();
        Map<String, String> settings = new HashMap<>();
        settings.put(
                "cluster.founders", founders.stream().map(NodeSlot::getNodeId).collect(Collectors.joining(",")));
        settings.put(
                "cluster.seeds",
                founders.stream()
                        .map(slot -> slot.getNodeId() + "@" + NodeSlot.HOST + ":" + slot.getPeerPort())
                        .collect(Collectors.joining(",")));
        settings.put("cluster.initial_node_count", String.valueOf(nodeCount));
        settings.put("cluster.replication_factor", nodeCount < 3 ? "1" : "3");
        settings.putAll(extraSettings);
        new ClusterDirectory(directory).initializeCluster(settings, clientKeys);
    }

    /** Returns how many nodes have run in {@code directory}. */
    public static int countStoredNodes(Path directory) {
        int nodeCount = 0;
        while (Files.isDirectory(directory.resolve(new NodeSlot(nodeCount, 0).getNodeId()))) {
            nodeCount++;
        }
        return nodeCount;
    }

    /** Starts {@code count} more nodes, waits until they are ready, rewrites the manifest and returns their IDs. */
    public List<String> addNodes(int count) throws IOException, InterruptedException {
        List<LocalNode> addedNodes = startNewNodes(count);
        for (LocalNode node : addedNodes) {
            node.waitUntilReady(READY_TIMEOUT, addedNodes, directory.readApiKey());
        }
        getManifest().writeFile(getManifestFile());
        return addedNodes.stream().map(LocalNode::getNodeId).toList();
    }

    /** Returns the manifest with the PIDs of the processes that this object started last. */
    public ClusterManifest getManifest() throws IOException {
        return new ClusterManifest(
                directory.readApiKey(),
                nodes.stream().map(LocalNode::toManifestEntry).toList());
    }

    public Path getManifestFile() {
        return options.directory().resolve(ClusterManifest.FILE_NAME);
    }

    public Path getLogFile(String nodeId) {
        return getNode(nodeId).getLogFile();
    }

    /** Sends SIGKILL and waits for the exit. */
    public void killNode(String nodeId) {
        getNode(nodeId).waitForExitOrKill(Duration.ZERO);
    }

    /** Sends SIGTERM, which makes the node hand over its leadership and players, and waits for the exit. */
    public void stopNode(String nodeId) {
        getNode(nodeId).requestStop();
        getNode(nodeId).waitForExitOrKill(READY_TIMEOUT);
    }

    /** Starts a killed or stopped node again, without waiting until it is ready. */
    public synchronized void restartNode(String nodeId) throws IOException {
        requireOpen();
        LocalNode node = getNode(nodeId);
        nodes.set(nodes.indexOf(node), node.restartProcess());
        getManifest().writeFile(getManifestFile());
    }

    /** Waits for 200 from the node's {@code /readyz}. */
    public void waitUntilReady(String nodeId) throws IOException, InterruptedException {
        getNode(nodeId).waitUntilReady(READY_TIMEOUT, List.of(getNode(nodeId)), directory.readApiKey());
    }

    @Override
    public synchronized void close() {
        closed = true;
        nodes.forEach(LocalNode::requestStop);
        long deadlineNanos = System.nanoTime() + STOP_TIMEOUT.toNanos();
        nodes.forEach(node -> node.waitForExitOrKill(Duration.ofNanos(deadlineNanos - System.nanoTime())));
        try (lockChannel) {
            if (lockChannel.isOpen() && Files.exists(getManifestFile())) {
                ClusterManifest.readFile(getManifestFile()).nodes().forEach(LocalCluster::killIfRunning);
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Compares the command line first, because the PID of a dead node may have been reused. */
    private static void killIfRunning(ClusterManifest.NodeEntry entry) {
        String configFile = entry.command().get(entry.command().indexOf("--config") + 1);
        String commandLine;
        try {
            commandLine = Files.readString(Path.of("/proc", String.valueOf(entry.pid()), "cmdline"));
        } catch (IOException noSuchProcess) {
            return;
        }
        if (commandLine.contains("\0--config\0" + configFile + "\0")) {
            ProcessHandle.of(entry.pid()).ifPresent(ProcessHandle::destroyForcibly);
        }
    }

    private synchronized List<LocalNode> startNewNodes(int count) throws IOException {
        requireOpen();
        int firstIndex = nodes.size();
        List<Map<String, String>> settingsByNode = new ArrayList<>();
        for (int index = firstIndex; index < firstIndex + count; index++) {
            Map<String, String> settings = createNodeSettings(new NodeSlot(index, basePort));
            settingsByNode.add(settings);
            if (index < MAX_SEED_COUNT) {
                seeds.add(settings.get("node.id") + "@" + settings.get("peer.advertise"));
            }
        }
        for (Map<String, String> settings : settingsByNode) {
            settings.put("cluster.seeds", String.join(",", seeds));
            nodes.add(LocalNode.startProcess(new NodeSlot(nodes.size(), basePort), settings, options));
        }
        return List.copyOf(nodes.subList(firstIndex, nodes.size()));
    }

    private Map<String, String> createNodeSettings(NodeSlot slot) {
        Map<String, String> settings = Settings.readValues(directory.getConfigFile());
        settings.put("node.id", slot.getNodeId());
        settings.put("node.machine", slot.getNodeId());
        settings.put("node.data_dir", slot.getNodeId() + "/data");
        settings.put("client.listen", NodeSlot.HOST + ":" + slot.getClientPort());
        settings.put("peer.listen", NodeSlot.HOST + ":" + slot.getPeerPort());
        settings.put("peer.advertise", NodeSlot.HOST + ":" + slot.getPeerPort());
        // Nodes that share a core would starve each other's heartbeats while they warm up.
        if (!options.warmUp() || options.nodeCount() > Runtime.getRuntime().availableProcessors() * 2) {
            settings.putIfAbsent("node.warm_up_ms", "0");
        }
        settings.putAll(options.nodeSettings().apply(slot));
        return settings;
    }

    public static void requireFreePorts(int basePort, int nodeCount) throws IOException {
        for (int index = 0; index < nodeCount; index++) {
            NodeSlot slot = new NodeSlot(index, basePort);
            for (int port : List.of(slot.getClientPort(), slot.getPeerPort())) {
                if (!PortRanges.isPortFree(port)) {
                    throw new IOException("cannot bind port " + port + " for node " + slot.getNodeId()
                            + "; stop the process that uses it, or choose another --base-port");
                }
            }
        }
    }

    private void requireOpen() throws IOException {
        if (closed) {
            throw new IOException("the cluster in " + options.directory() + " is stopped");
        }
    }

    private LocalNode getNode(String nodeId) {
        return nodes.stream()
                .filter(node -> node.getNodeId().equals(nodeId))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("unknown node ID " + nodeId));
    }

    private static FileChannel lockDirectory(Path directory) throws IOException {
        Files.createDirectories(directory);
        FileChannel channel = FileChannel.open(
                directory.resolve("launcher.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        if (channel.tryLock() == null) {
            channel.close();
            throw new IOException("another launcher is running the cluster in " + directory);
        }
        return channel;
    }
}
