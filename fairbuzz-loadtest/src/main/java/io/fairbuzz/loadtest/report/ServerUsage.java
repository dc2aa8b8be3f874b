package io.fairbuzz.loadtest.report;

import io.fairbuzz.protocol.cluster.ClusterManifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/** The CPU time (user and system) and the resident memory of all node processes on this machine. */
public record ServerUsage(Duration elapsedTime, Duration cpuTime, long residentKibibytes) {
    /** Returns the totals so far. A node without a running local process counts as 0. */
    public static ServerUsage takeSample(ClusterManifest manifest) throws IOException {
        Duration cpuTime = Duration.ZERO;
        long residentKibibytes = 0;
        for (ClusterManifest.NodeEntry node : manifest.nodes()) {
            cpuTime = cpuTime.plus(ProcessHandle.of(node.pid())
                    .flatMap(process -> process.info().totalCpuDuration())
                    .orElse(Duration.ZERO));
            Path statusFile = Path.of("/proc", String.valueOf(node.pid()), "status");
            if (Files.exists(statusFile)) {
                residentKibibytes += Files.readAllLines(statusFile).stream()
                        .filter(line -> line.startsWith("VmRSS:"))
                        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
                        .sum();
            }
        }
        return new ServerUsage(Duration.ofNanos(System.nanoTime()), cpuTime, residentKibibytes);
    }

    /** Returns the usage since {@code start}, given the CPU time of the processes that were killed meanwhile. */
    public ServerUsage subtractSample(ServerUsage start, Duration killedCpuTime) {
        return new ServerUsage(
                elapsedTime.minus(start.elapsedTime),
                cpuTime.plus(killedCpuTime).minus(start.cpuTime),
                residentKibibytes);
    }
}
