package io.fairbuzz.loadtest.faults;

import io.fairbuzz.protocol.cluster.ClusterManifest.NodeEntry;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Signals and restarts one node of a local cluster. Thread-safe. Faults may overlap: the node runs again once every
 * {@link #pause} has had its {@link #resume} and every {@link #kill} its {@link #restart}.
 */
public final class NodeProcess {
    private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(30);

    /** In {@code /proc/PID/stat}, counted from the command name. */
    private static final int NICE_FIELD_INDEX = 17;

    private final String nodeId;
    private final URI httpUrl;
    private final Path dataDirectory;
    private final List<String> manifestCommand;
    private final LongConsumer pidListener;

    /** By how much the node's nice value exceeds this process's. A restart keeps it. */
    private final int niceIncrement;

    private List<String> command;
    private @Nullable ProcessHandle process;
    private int pauseCount;
    private int killCount;
    private Duration killedCpuTime = Duration.ZERO;

    NodeProcess(NodeEntry manifestEntry, LongConsumer pidListener) {
        this.nodeId = manifestEntry.nodeId();
        this.httpUrl = URI.create(manifestEntry.httpUrl());
        this.dataDirectory = Path.of(manifestEntry.dataDir());
        this.manifestCommand = manifestEntry.command();
        this.pidListener = pidListener;
        this.command = manifestCommand;
        this.process = ProcessHandle.of(manifestEntry.pid()).orElse(null);
        this.niceIncrement = readNiceValue(manifestEntry.pid())
                - readNiceValue(ProcessHandle.current().pid());
    }

    /** Returns 0 unless {@code pid} is a process on Linux. */
    static int readNiceValue(long pid) {
        try {
            String status = Files.readString(Path.of("/proc", String.valueOf(pid), "stat"));
            return Integer.parseInt(status.substring(status.lastIndexOf(')')).split(" ", -1)[NICE_FIELD_INDEX]);
        } catch (IOException _) {
            return 0;
        }
    }

    public String getNodeId() {
        return nodeId;
    }

    public URI getHttpUrl() {
        return httpUrl;
    }

    public Path getDataDirectory() {
        return dataDirectory;
    }

    public Path getLogPath() {
        return dataDirectory.resolveSibling("node.log");
    }

    public List<String> getManifestCommand() {
        return manifestCommand;
    }

    public synchronized List<String> getCommand() {
        return command;
    }

    /** Sets the command line of later restarts. */
    public synchronized void setCommand(List<String> command) {
        this.command = List.copyOf(command);
    }

    public synchronized long getPid() {
        return Objects.requireNonNull(process, "the manifest's pid names no process")
                .pid();
    }

    public synchronized boolean isAlive() {
        return process != null && process.isAlive();
    }

    /** Returns whether the node is neither paused nor killed. */
    public synchronized boolean isRunning() {
        return pauseCount == 0 && killCount == 0 && isAlive();
    }

    /** Throws if the process has exited without a {@link #kill}. */
    public synchronized void checkNoUnexpectedExit() throws IOException {
        if (killCount == 0 && !isAlive()) {
            throw new IOException("node " + nodeId + " has exited or is not on this machine; see " + getLogPath());
        }
    }

    public synchronized void pause() throws IOException, InterruptedException {
        if (pauseCount++ == 0) {
            sendSignal(Signal.STOP);
        }
    }

    public synchronized void resume() throws IOException, InterruptedException {
        if (--pauseCount == 0) {
            sendSignal(Signal.CONT);
        }
    }

    /** Sends SIGKILL, without waiting for the exit. */
    public void kill() {
        endProcess(ProcessHandle::destroyForcibly);
    }

    /** Sends SIGTERM, without waiting for the exit. Otherwise it counts as a {@link #kill}. */
    public void stop() {
        endProcess(ProcessHandle::destroy);
    }

    private synchronized void endProcess(Consumer<ProcessHandle> signalSender) {
        if (killCount++ == 0 && process != null) {
            killedCpuTime = killedCpuTime.plus(process.info().totalCpuDuration().orElse(Duration.ZERO));
        }
        if (process != null) {
            signalSender.accept(process);
        }
    }

    /** Undoes one {@link #kill}, without waiting for readiness. */
    public void restart() throws IOException, InterruptedException {
        // The wait holds no lock, because a paused process handles SIGTERM only after resume().
        waitUntilExited();
        startAfterLastKill();
    }

    private synchronized void startAfterLastKill() throws IOException, InterruptedException {
        if (--killCount > 0) {
            return;
        }
        List<String> arguments = new ArrayList<>(command);
        if (niceIncrement > 0) {
            arguments.addAll(0, List.of("nice", "-n", String.valueOf(niceIncrement)));
        }
        Process child = new ProcessBuilder(arguments)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogPath().toFile()))
                .start();
        process = child.toHandle();
        pidListener.accept(child.pid());
        if (pauseCount > 0) {
            sendSignal(Signal.STOP);
        }
    }

    public void waitUntilExited() throws IOException, InterruptedException {
        Polling.waitUntil(() -> !isAlive(), "node " + nodeId + " to exit", EXIT_TIMEOUT);
    }

    /** Empties the data directory of a killed node. */
    public void wipeDisk() throws IOException, InterruptedException {
        waitUntilExited();
        DiskImage.emptyDirectory(dataDirectory);
    }

    /** Takes a crash-consistent copy. The node is paused only for the files that changed during a first pass. */
    public DiskImage copyDisk(Path imageDirectory) throws IOException, InterruptedException {
        DiskImage image = new DiskImage(dataDirectory, imageDirectory);
        image.update();
        try {
            pause();
            image.update();
        } finally {
            resume();
        }
        return image;
    }

    synchronized Duration getKilledCpuTime() {
        return killedCpuTime;
    }

    private void sendSignal(Signal signal) throws IOException, InterruptedException {
        if (process != null) {
            signal.sendTo(process);
        }
    }

    @Override
    public String toString() {
        return nodeId;
    }
}
