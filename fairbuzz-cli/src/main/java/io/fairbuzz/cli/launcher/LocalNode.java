package io.fairbuzz.cli.launcher;

import com.sun.management.OperatingSystemMXBean;
import io.fairbuzz.protocol.cluster.ClusterJson;
import io.fairbuzz.protocol.cluster.ClusterManifest;
import io.fairbuzz.protocol.cluster.ClusterStatus;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One run of a node's process. The cluster directory holds {@code ID.properties}, {@code ID/node.log} and {@code ID/data}. */
final class LocalNode {
    private static final int MAX_UNPINNED_PROCESSOR_COUNT = 4;
    private static final int MIN_HEAP_MEBIBYTES = 256;
    private static final int MAX_HEAP_MEBIBYTES = 1024;
    private static final int LOG_TAIL_LINE_COUNT = 15;
    private static final int ATTEMPTS_PER_STATUS_REQUEST = 20;
    private static final int PROBE_TIMEOUT_MILLIS = 2000;

    private final NodeSlot slot;
    private final Path nodeDirectory;
    private final List<String> command;
    private final Process process;

    private LocalNode(NodeSlot slot, Path nodeDirectory, List<String> command) throws IOException {
        this.slot = slot;
        this.nodeDirectory = nodeDirectory;
        this.command = command;
        this.process = new ProcessBuilder(command)
                .directory(nodeDirectory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile().toFile()))
                .start();
        process.getOutputStream().close();
    }

    static LocalNode startProcess(NodeSlot slot, Map<String, String> settings, LocalClusterOptions options)
            throws IOException {
        Path nodeDirectory = Files.createDirectories(options.directory().resolve(slot.getNodeId()));
        Path configFile = options.directory().resolve(slot.getNodeId() + ".properties");
        ClusterDirectory.writeSettings(configFile, "Rewritten at each start; edit fairbuzz.properties.", settings);

        List<Integer> cpus = CpuList.selectShare(options.serverCpus(), slot.index(), options.nodeCount());
        List<String> jvmOptions = new ArrayList<>();
        if (cpus.isEmpty()) {
            // Every thread pool is sized from the processor count, and the nodes share this machine with their clients.
            int processorCount = Runtime.getRuntime().availableProcessors() / options.nodeCount();
            jvmOptions.add("-XX:ActiveProcessorCount=" + Math.clamp(processorCount, 1, MAX_UNPINNED_PROCESSOR_COUNT));
        }
        jvmOptions.add("-Xmx" + computeHeapMebibytes(options.nodeCount()) + "m");
        JavaCommand.findClassArchivePath()
                .filter(Files::exists)
                .ifPresent(file -> jvmOptions.add("-XX:SharedArchiveFile=" + file));
        jvmOptions.addAll(JavaCommand.readNodeJvmOptions());
        jvmOptions.addAll(options.jvmOptions());
        List<String> arguments = List.of("node", "--config", configFile.toString());
        return new LocalNode(slot, nodeDirectory, JavaCommand.buildCommand(cpus, jvmOptions, arguments));
    }

    /** Divides a quarter of this machine's memory among the nodes. */
    private static int computeHeapMebibytes(int nodeCount) {
        long memoryBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        return Math.clamp((memoryBytes >> 20) / 4 / nodeCount, MIN_HEAP_MEBIBYTES, MAX_HEAP_MEBIBYTES);
    }

    LocalNode restartProcess() throws IOException {
        if (process.isAlive()) {
            throw new IllegalStateException("node " + getNodeId() + " is still running");
        }
        return new LocalNode(slot, nodeDirectory, command);
    }

    String getNodeId() {
        return slot.getNodeId();
    }

    Path getLogFile() {
        return nodeDirectory.resolve("node.log");
    }

    ClusterManifest.NodeEntry toManifestEntry() {
        String dataDirectory = nodeDirectory.resolve("data").toString();
        return new ClusterManifest.NodeEntry(getNodeId(), process.pid(), getHttpUrl(), dataDirectory, command);
    }

    /** Also returns for a draining node, which is never ready. Fails once one of {@code requiredNodes} has exited. */
    void waitUntilReady(Duration timeout, List<LocalNode> requiredNodes, String apiKey)
            throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        for (int attempt = 1; fetchBody("/readyz", apiKey) == null; attempt++) {
            if (attempt % ATTEMPTS_PER_STATUS_REQUEST == 0 && isDraining(apiKey)) {
                return;
            }
            for (LocalNode node : requiredNodes) {
                if (!node.process.isAlive()) {
                    throw node.createFailure("exited with code " + node.process.exitValue());
                }
            }
            if (System.nanoTime() - deadlineNanos > 0) {
                throw createFailure("was not ready after " + timeout.toSeconds() + " s");
            }
            Thread.sleep(50);
        }
    }

    void requestStop() {
        process.destroy();
    }

    void waitForExitOrKill(Duration timeout) {
        try {
            process.waitFor(timeout);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        }
        // onExit waits by PID, which another process may have received since an earlier exit.
        if (process.isAlive()) {
            process.destroyForcibly().onExit().join();
        }
    }

    private String getHttpUrl() {
        return "http://" + NodeSlot.HOST + ":" + slot.getClientPort();
    }

    private boolean isDraining(String apiKey) throws IOException {
        byte[] body = fetchBody("/v1/cluster", apiKey);
        return body != null
                && ClusterJson.decodeValue(body, ClusterStatus.class).nodes().stream()
                        .anyMatch(node -> node.nodeId().equals(getNodeId())
                                && node.state().startsWith("drain"));
    }

    /** Returns null unless the node responds with 200. */
    private byte @Nullable [] fetchBody(String path, String apiKey) throws IOException {
        HttpURLConnection connection =
                (HttpURLConnection) URI.create(getHttpUrl() + path).toURL().openConnection(Proxy.NO_PROXY);
        connection.setRequestProperty("Authorization", "Bearer " + apiKey);
        connection.setConnectTimeout(PROBE_TIMEOUT_MILLIS);
        connection.setReadTimeout(PROBE_TIMEOUT_MILLIS);
        try {
            return connection.getResponseCode() == HttpURLConnection.HTTP_OK
                    ? connection.getInputStream().readAllBytes()
                    : null;
        } catch (IOException notListening) {
            return null;
        } finally {
            connection.disconnect();
        }
    }

    private IOException createFailure(String problem) throws IOException {
        List<String> lines = Files.readAllLines(getLogFile());
        List<String> tail = lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINE_COUNT), lines.size());
        return new IOException(
                "node " + getNodeId() + " " + problem + ". End of " + getLogFile() + ":\n" + String.join("\n", tail));
    }
}
