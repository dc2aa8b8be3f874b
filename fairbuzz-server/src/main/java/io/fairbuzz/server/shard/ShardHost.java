package io.fairbuzz.server.shard;

import static java.util.Objects.requireNonNull;

import io.fairbuzz.core.timing.Timeouts;
import io.fairbuzz.server.FatalError;
import io.fairbuzz.server.cluster.map.ClusterView;
import io.fairbuzz.server.memory.MemoryLimits;
import io.fairbuzz.server.metrics.ShowStages;
import io.fairbuzz.server.replication.ReplicatedLog;
import io.fairbuzz.server.replication.ReplicationService;
import io.fairbuzz.server.replication.storage.ReplicaDirectory;
import io.fairbuzz.server.storage.Directories;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.TimeGauge;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** This node's shard replicas. Thread-safe; starting and stopping block on the disk. */
public final class ShardHost implements AutoCloseable {
    private static final Pattern GROUP_ID = Pattern.compile("shard-([0-9]+)");

    /** What a replica holds in memory. Without an open question, {@code oldestRoundStartMicros} is {@link Timeouts#NEVER}. */
    public record Activity(int seatCount, long oldestRoundStartMicros) {
        static final Activity NONE = new Activity(0, Timeouts.NEVER);
    }

    private final Path directory;
    private final ClusterView cluster;
    private final ReplicaServices services;
    private final Map<Integer, HostedReplica> replicas = new ConcurrentHashMap<>();

    /**
     * Creates a host without replicas.
     *
     * @param directory holds one subdirectory for each replica
     * @param acceptingPlayers whether this node's client port accepts joins; no reconnect grace runs before that
     */
    public ShardHost(
            Path directory,
            ReplicationService replication,
            StreamRouter router,
            ClusterView cluster,
            BooleanSupplier acceptingPlayers,
            MeterRegistry registry) {
        this.directory = directory;
        this.cluster = cluster;
        this.services = new ReplicaServices(
                replication,
                router,
                new ShardMetrics(registry),
                acceptingPlayers,
                cluster::getProtocolVersion,
                this::getSeatBudgetUsage,
                () -> MemoryLimits.DEFAULT.openQuestionBytes() / Math.max(1, replicas.size()),
                new CompletableFuture<>(),
                new ShowStages(registry));
        Gauge.builder("fairbuzz.seat.budget.usage", this::getSeatBudgetUsage)
                .description("The seats of this node's replicas as a fraction of their limit")
                .register(registry);
        TimeGauge.builder("fairbuzz.archive.lag", this::getArchiveLagMicros, TimeUnit.MICROSECONDS)
                .description(
                        "The age of the oldest feed event of this node's primaries that the continuous backup lacks")
                .strongReference(true)
                .register(registry);
        Gauge.builder(
                        "fairbuzz.shard.queue.depth",
                        () -> replicas.values().stream()
                                .mapToInt(hosted -> hosted.thread.getQueueDepth())
                                .sum())
                .description("Tasks waiting for this node's shard threads")
                .register(registry);
    }

    /** Returns the name of the shard's Raft group and of its directory. */
    public static String getGroupId(int shard) {
        return "shard-" + shard;
    }

    /** Does nothing if the replica runs already. See {@link ReplicationService#startGroup} for {@code members}. */
    public synchronized void startReplica(int shard, List<String> members) {
        try {
            if (!replicas.containsKey(shard)) {
                replicas.put(
                        shard,
                        HostedReplica.start(
                                shard,
                                directory.resolve(getGroupId(shard)),
                                members,
                                cluster.isReadOnly(shard),
                                services));
            }
        } catch (IOException | RuntimeException exception) {
            FatalError.halt("cannot start the replica of shard " + shard + " in " + directory, exception);
        }
    }

    /** {@code deleteData} also applies to a replica that is not running. */
    public synchronized void stopReplica(int shard, boolean deleteData) throws IOException {
        HostedReplica hosted = replicas.remove(shard);
        if (hosted != null) {
            hosted.close();
        }
        if (deleteData) {
            Directories.deleteAtomically(directory.resolve(getGroupId(shard)));
        }
    }

    /** Returns the shards that have a directory, running or not. */
    public Set<Integer> listStoredShards() throws IOException {
        return listStoredShards(directory);
    }

    /** Ignores each entry of {@code directory} that is not named like a group. */
    public static Set<Integer> listStoredShards(Path directory) throws IOException {
        return Directories.listFiles(Files.createDirectories(directory)).stream()
                .map(path -> GROUP_ID.matcher(path.getFileName().toString()))
                .filter(Matcher::matches)
                .map(matcher -> Integer.valueOf(matcher.group(1)))
                .collect(Collectors.toSet());
    }

    public @Nullable ReplicatedLog findLog(int shard) {
        HostedReplica hosted = replicas.get(shard);
        return hosted == null ? null : hosted.getLog();
    }

    /** Returns no seats and no open question if the replica is not running. */
    public Activity getActivity(int shard) {
        HostedReplica hosted = replicas.get(shard);
        return hosted == null ? Activity.NONE : hosted.getActivity();
    }

    /** Lets the primaries send requests to other shards. Earlier requests wait for this call. */
    void setShardClient(ShardClient client) {
        services.shardClient().complete(client);
    }

    /** Returns for how long {@link #catchUpReplicas} may wait for deferred entries. */
    long getCatchUpDelayMillis() {
        return replicas.values().stream().anyMatch(HostedReplica::isDeferringBurst)
                ? HostedReplica.MAX_DEFERRAL_MICROS / 1000
                : 0;
    }

    CompletableFuture<Void> catchUpReplicas() {
        return CompletableFuture.allOf(
                replicas.values().stream().map(HostedReplica::catchUp).toArray(CompletableFuture<?>[]::new));
    }

    ReplicaDirectory getRaftDirectory(int shard) {
        return new ReplicaDirectory(directory.resolve(getGroupId(shard), "raft"));
    }

    @Nullable
    HostedReplica findReplica(int shard) {
        return replicas.get(shard);
    }

    @Override
    public synchronized void close() {
        List.copyOf(replicas.keySet())
                .forEach(shard -> requireNonNull(replicas.remove(shard)).close());
    }

    private long getArchiveLagMicros() {
        return replicas.values().stream()
                .filter(HostedReplica::isLeading)
                .mapToLong(hosted -> hosted.archiveLag.getLagMicros(hosted.environment.readClock()))
                .max()
                .orElse(0);
    }

    private double getSeatBudgetUsage() {
        return replicas.values().stream()
                        .mapToDouble(hosted -> hosted.getActivity().seatCount())
                        .sum()
                / (double) MemoryLimits.MAX_SEAT_COUNT;
    }
}
