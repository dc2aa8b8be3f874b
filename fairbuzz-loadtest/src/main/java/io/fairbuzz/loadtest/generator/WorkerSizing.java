package io.fairbuzz.loadtest.generator;

import com.sun.management.UnixOperatingSystemMXBean;
import io.fairbuzz.loadtest.workload.Population;
import io.fairbuzz.loadtest.workload.Workload;
import java.lang.management.ManagementFactory;
import java.util.List;

/** The number of worker processes that a workload needs, and their JVM options. */
public final class WorkerSizing {
    private static final int MAX_SOCKETS_PER_WORKER = 16_000;

    /** A lost player dials its gateway, one fallback, three replicas and three control members at once. */
    private static final int SOCKETS_PER_PLAYER_UNDER_FAULTS = 8;

    private static final long BASE_HEAP_BYTES = 192L << 20;
    private static final long HEAP_BYTES_PER_PLAYER = 48_000;
    private static final long HEAP_BYTES_PER_ANSWER = 1_000;

    private WorkerSizing() {}

    /** Returns the open-file limit of this process, which its child processes inherit. */
    public static long getOpenFileLimit() {
        return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
                ? system.getMaxFileDescriptorCount()
                : Integer.MAX_VALUE;
    }

    /** Leaves a fifth of the open-file limit unused. Players hedge under overload and faults, and a disconnect
     * leaves a socket open. */
    public static int computeWorkerCount(Workload workload) {
        double socketsPerPlayer = (workload.faults().isEmpty() ? 2 : SOCKETS_PER_PLAYER_UNDER_FAULTS)
                + workload.linkEvents().stream()
                        .filter(Workload.LinkEvent::disconnect)
                        .mapToDouble(event -> event.share()
                                * workload.links().get(event.linkIndex()).share())
                        .sum();
        double capacity = Math.min(MAX_SOCKETS_PER_WORKER, 0.8 * getOpenFileLimit());
        return Math.max(1, (int) Math.ceil(Population.countPeakPlayers(workload) * socketsPerPlayer / capacity));
    }

    /** The young generation holds the garbage of a round; {@link Worker} collects it between rounds. */
    public static List<String> buildJvmOptions(Workload workload, int workerCount) {
        long playerCount = Population.countPeakPlayers(workload) / workerCount;
        long heapBytes =
                BASE_HEAP_BYTES + playerCount * (HEAP_BYTES_PER_PLAYER + HEAP_BYTES_PER_ANSWER * workload.roundCount());
        return List.of(
                "-Xms" + (heapBytes >> 20) + "m",
                "-Xmx" + (heapBytes >> 20) + "m",
                "-Xmn" + (heapBytes >> 21) + "m",
                "-XX:+UseG1GC",
                "-XX:+ExplicitGCInvokesConcurrent",
                "-XX:MaxTenuringThreshold=0",
                "-XX:+UseCompactObjectHeaders",
                // Compiles untaken branches too, so that the first overload does not discard compiled code.
                "-XX:PerMethodTrapLimit=0",
                "-XX:PerBytecodeTrapLimit=0",
                // UseTransparentHugePages exists only on Linux.
                "-XX:+IgnoreUnrecognizedVMOptions",
                "-XX:+UseTransparentHugePages",
                "-XX:+AlwaysPreTouch",
                // Bounds the collector's and the compiler's threads, because workers share a machine.
                "-XX:ActiveProcessorCount=4",
                "-XX:+ExitOnOutOfMemoryError",
                "-Dio.netty.leakDetection.level=disabled",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow");
    }
}
