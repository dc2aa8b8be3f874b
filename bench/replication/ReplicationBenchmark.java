import io.fairbuzz.server.replication.ReplicatedLog;
import io.fairbuzz.server.replication.ReplicatedStateMachine;
import io.fairbuzz.server.replication.ReplicationOptions;
import io.fairbuzz.server.replication.ReplicationService;
import io.fairbuzz.server.replication.replica.RaftReplicationService;
import io.fairbuzz.server.transport.CertificateAuthority;
import io.fairbuzz.server.transport.NettyNodeTransport;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/**
 * One of three nodes that replicate six groups, of which each node leads two. Twice a second, for 300 ms, a leader
 * appends 4 KB to each of its groups every 3 ms, while busy threads stand in for the client event loops. Started by
 * {@code run}; see journal/decisions/raft-latency.md.
 */
public final class ReplicationBenchmark implements ReplicatedStateMachine {
    private static final long PERIOD_NANOS = 500_000_000;
    private static final long BURST_NANOS = 300_000_000;
    private static final long APPEND_INTERVAL_NANOS = 3_000_000;
    private static final Recorder LATENCY_MICROS = new Recorder(3);

    private volatile long leaderTerm;
    private ReplicatedLog log;

    /** Arguments: {@code directory} to create the CA, or {@code directory nodeIndex basePort busyThreadCount}. */
    public static void main(String[] arguments) throws IOException, InterruptedException {
        Path directory = Path.of(arguments[0]);
        if (arguments.length == 1) {
            CertificateAuthority.generate().save(directory);
            return;
        }
        MeterRegistry meters = new SimpleMeterRegistry();
        List<ReplicationBenchmark> groups = startGroups(directory, arguments[1], Integer.parseInt(arguments[2]), meters);
        for (int index = 0; index < Integer.parseInt(arguments[3]); index++) {
            Thread.ofPlatform().daemon().name("busy").start(() -> runBursts(30, Thread::onSpinWait));
        }
        for (String phase : List.of("cold", "warming", "warm")) {
            long startCpuNanos = sumReplicationCpuNanos();
            double startEntryCount = meters.counter("fairbuzz.replication.applied.entries").count();
            runBursts(phase.equals("cold") ? 2 : 14, () -> appendEntries(groups));
            double entryCount = meters.counter("fairbuzz.replication.applied.entries").count() - startEntryCount;
            Histogram latency = LATENCY_MICROS.getIntervalHistogram();
            printLine(
                    "%s p50_us=%d p99_us=%d cpu_us_per_entry=%.0f entries=%.0f",
                    phase,
                    latency.getValueAtPercentile(50),
                    latency.getValueAtPercentile(99),
                    (sumReplicationCpuNanos() - startCpuNanos) / 1e3 / entryCount,
                    entryCount);
        }
        long startCpuNanos = sumReplicationCpuNanos();
        Thread.sleep(3_000);
        printLine(
                "idle cpu_percent=%.2f threads=%d",
                (sumReplicationCpuNanos() - startCpuNanos) / 3e7, Thread.activeCount());
        Thread.sleep(1_000);
        System.exit(0);
    }

    private static List<ReplicationBenchmark> startGroups(Path directory, String nodeId, int basePort, MeterRegistry meters)
            throws IOException, InterruptedException {
        NettyNodeTransport transport = new NettyNodeTransport(
                CertificateAuthority.load(directory).issue(nodeId), peer -> getAddress(basePort, peer), null, meters);
        ReplicationService service = new RaftReplicationService(transport, ReplicationOptions.createDefault(), meters);
        transport.listen(getAddress(basePort, nodeId));
        List<String> members = new ArrayList<>(List.of("0", "1", "2"));
        List<ReplicationBenchmark> groups = new ArrayList<>();
        for (int index = 0; index < 6; index++) {
            ReplicationBenchmark group = new ReplicationBenchmark();
            group.log = service.startGroup("g" + index, directory.resolve(nodeId + "/" + index), members, group);
            groups.add(group);
            Collections.rotate(members, -1);
        }
        for (int index = 0; index < groups.size(); index++) {
            ReplicatedLog log = groups.get(index).log;
            String preferredLeader = members.get(index % 3);
            while (log.isRecovering() || !preferredLeader.equals(log.getLeader())) {
                log.transferLeadership(preferredLeader);
                Thread.sleep(10);
            }
        }
        return groups;
    }

    /** Writes once, because three processes share the output. */
    private static void printLine(String format, Object... values) {
        System.out.print(format.formatted(values) + "\n");
    }

    private static InetSocketAddress getAddress(int basePort, String nodeId) {
        return new InetSocketAddress(InetAddress.getLoopbackAddress(), basePort + Integer.parseInt(nodeId));
    }

    /** Processes on one machine share the monotonic clock, so their bursts coincide. */
    private static void runBursts(int burstCount, Runnable action) {
        for (int burst = 0; burst < burstCount; burst++) {
            long startNanos = (System.nanoTime() / PERIOD_NANOS + 1) * PERIOD_NANOS;
            sleepUntil(startNanos);
            while (System.nanoTime() < startNanos + BURST_NANOS) {
                action.run();
            }
        }
    }

    private static void sleepUntil(long deadlineNanos) {
        while (System.nanoTime() < deadlineNanos) {
            LockSupport.parkNanos(deadlineNanos - System.nanoTime());
        }
    }

    private static void appendEntries(List<ReplicationBenchmark> groups) {
        long startNanos = System.nanoTime();
        for (ReplicationBenchmark group : groups) {
            if (group.leaderTerm > 0) {
                byte[] data = new byte[4096];
                ThreadLocalRandom.current().nextBytes(data);
                group.log.append(group.leaderTerm, ByteBuffer.wrap(data).putLong(System.nanoTime()).array());
            }
        }
        sleepUntil(startNanos + APPEND_INTERVAL_NANOS);
    }

    /** Excludes the busy threads, the compiler and the collector. */
    private static long sumReplicationCpuNanos() {
        Thread[] threads = new Thread[1024];
        return Arrays.stream(threads, 0, Thread.enumerate(threads))
                .filter(thread -> !thread.getName().equals("busy"))
                .mapToLong(thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()))
                .sum();
    }

    @Override
    public void apply(long index, long term, byte[] data) {
        if (term == leaderTerm) {
            LATENCY_MICROS.recordValue((System.nanoTime() - ByteBuffer.wrap(data).getLong()) / 1000);
        }
    }

    @Override
    public void onLeaderStart(long term) {
        leaderTerm = term;
    }

    @Override
    public void onLeaderStop() {
        leaderTerm = 0;
    }

    @Override
    public CompletableFuture<Void> saveSnapshot(Path directory) {
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public void loadSnapshot(Path directory) {}
}
