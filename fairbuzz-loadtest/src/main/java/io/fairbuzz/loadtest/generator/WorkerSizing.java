package io.fairbuzz.loadtest.generator;

import com.sun.management.UnixOperatingSystemMXBean;
import io.fairbuzz.client.player.StandbyMode;
import io.fairbuzz.loadtest.workload.Departure;
import io.fairbuzz.loadtest.workload.Population;
import io.fairbuzz.loadtest.workload.Workload;
import java.lang.management.ManagementFactory;
import java.util.List;

/** The number of worker processes that a workload needs, and their JVM options. */
public final class WorkerSizing {
    private static final int MAX_SOCKETS_PER_WORKER = 16_000;

    /** A lost player also dials one fallback, three replicas and three control members at once. */
    private static final int EXTRA_SOCKETS_PER_PLAYER_UNDER_FAULTS = 7;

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
    public static int computeWorkerCount(Workload workload, StandbyMode standbyMode) {
        double socketsPerPlayer = countConnectionsPerPlayer(standbyMode)
                + (workload.faults().isEmpty() ? 1 : EXTRA_SOCKETS_PER_PLAYER_UNDER_FAULTS)
                + workload.roundCount() * countAbandonedSocketsPerRound(workload, standbyMode)
                + workload.linkEvents().stream()
                        .filter(Workload.LinkEvent::disconnect)
                        .mapToDouble(event -> event.share()
                                * workload.links().get(event.linkIndex()).share()
                                * countConnectionsPerPlayer(standbyMode))
                        .sum();
        double capacity = Math.min(MAX_SOCKETS_PER_WORKER, 0.8 * getOpenFileLimit());
        return Math.max(1, (int) Math.ceil(Population.countPeakPlayers(workload) * socketsPerPlayer / capacity));
    }

    /** Returns the most connections that a player keeps without a fault. */
    public static int countConnectionsPerPlayer(StandbyMode standbyMode) {
        return standbyMode == StandbyMode.OFF ? 1 : 2;
    }

    private static double countAbandonedSocketsPerRound(Workload workload, StandbyMode standbyMode) {
        return countConnectionsPerPlayer(standbyMode)
                * (workload.departureShares().getOrDefault(Departure.Kind.LOCK, 0.0)
                        + workload.departureShares().getOrDefault(Departure.Kind.NETWORK_CHANGE, 0.0));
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
