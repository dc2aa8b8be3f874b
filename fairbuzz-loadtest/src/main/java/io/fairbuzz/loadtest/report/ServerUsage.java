package io.fairbuzz.loadtest.report;

import io.fairbuzz.protocol.cluster.ClusterManifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** The CPU time (user and system) and the resident memory of all node processes on this machine. */
public record ServerUsage(Duration elapsedTime, Duration cpuTime, long residentKibibytes) {
    /** Returns the totals so far. A node without a running local process counts as 0. */
    public static ServerUsage takeSample(ClusterManifest manifest) throws IOException {
        long residentKibibytes = 0;
        for (ClusterManifest.NodeEntry node : manifest.nodes()) {
            Path statusFile = Path.of("/proc", String.valueOf(node.pid()), "status");
            if (Files.exists(statusFile)) {
                residentKibibytes += Files.readAllLines(statusFile).stream()
                        .filter(line -> line.startsWith("VmRSS:"))
                        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
                        .sum();
            }
        }
        return new ServerUsage(Duration.ofNanos(System.nanoTime()), sumCpuTime(listPids(manifest)), residentKibibytes);
    }

    public static List<Long> listPids(ClusterManifest manifest) {
        return manifest.nodes().stream().map(ClusterManifest.NodeEntry::pid).toList();
    }

    /** A process that is not running counts as 0. */
    public static Duration sumCpuTime(List<Long> pids) {
        return pids.stream()
                .flatMap(pid ->
                        ProcessHandle.of(pid).flatMap(process -> process.info().totalCpuDuration()).stream())
                .reduce(Duration.ZERO, Duration::plus);
    }

    /** Returns the usage since {@code start}, given the CPU time of the processes that were killed meanwhile. */
    public ServerUsage subtractSample(ServerUsage start, Duration killedCpuTime) {
        return new ServerUsage(
                elapsedTime.minus(start.elapsedTime),
                cpuTime.plus(killedCpuTime).minus(start.cpuTime),
                residentKibibytes);
    }
}
