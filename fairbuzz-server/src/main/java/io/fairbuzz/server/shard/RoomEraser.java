package io.fairbuzz.server.shard;

import io.fairbuzz.core.archive.KeyRange;
import io.fairbuzz.core.archive.PlayerErasureStore;
import io.fairbuzz.core.archive.RoomStore;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.primary.ShardReplica;
import io.fairbuzz.server.cluster.map.ClusterView;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes the bytes of deleted rooms and erased players from this node's stores, snapshots and logs. Each replica does so by itself, on one background thread. An
 * interrupted pass is repeated, because a room stays pending until the end of the pass.
 */
public final class RoomEraser implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(RoomEraser.class);
    private static final Duration MAX_POLL_INTERVAL = Duration.ofMinutes(1);
    private static final Duration MIN_RELEASE_INTERVAL = Duration.ofSeconds(30);
    private static final Duration TRUNCATION_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration TRUNCATION_POLL_INTERVAL = Duration.ofMillis(10);
    private static final long STEP_TIMEOUT_MINUTES = 5;
    private static final long VIEW_TIMEOUT_SECONDS = 10;
    private static final int MAX_ROOMS_PER_PASS = 50_000;

    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("room-eraser").daemon().factory());
    private final ShardHost host;
    private final ClusterView cluster;
    private final ShardClient client;
    private final Duration interval;

    /** By shard, the {@link System#nanoTime} before which no further pass starts. */
    private final Map<Integer, Long> nextPassTimes = new HashMap<>();

    /** Likewise for {@link #releaseObsoleteTables}. */
    private final Map<Integer, Long> nextReleaseTimes = new HashMap<>();

    /** By shard, the snapshots that the last pass replaced. One stays on disk while another node copies it. */
    private final Map<Integer, List<Path>> replacedSnapshots = new ConcurrentHashMap<>();

    /** A pass rewrites files, so each replica starts at most one in each {@code interval}. */
    public RoomEraser(
            ShardHost host, ClusterView cluster, ShardClient client, Duration interval, MeterRegistry registry) {
        this.host = host;
        this.cluster = cluster;
        this.client = client;
        this.interval = interval;
        Gauge.builder("fairbuzz.erasure.pending.replicas", this::countPendingReplicas)
                .description(
                        "Replicas on this node whose files may still hold data of a deleted room or an erased player")
                .register(registry);
        long pollMillis = Math.min(interval.toMillis(), MAX_POLL_INTERVAL.toMillis());
        executor.scheduleWithFixedDelay(
                () -> visitReplicas(this::eraseIfDue), pollMillis, pollMillis, TimeUnit.MILLISECONDS);
        executor.scheduleWithFixedDelay(() -> visitReplicas(this::releaseObsoleteTables), 1, 1, TimeUnit.SECONDS);
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }

    private double countPendingReplicas() {
        try {
            return host.listStoredShards().stream().filter(this::isPending).count();
        } catch (IOException exception) {
            LOGGER.warn("Cannot list the stored replicas: {}", exception.toString());
            return Double.NaN;
        }
    }

    /** A replica that does not run or has not caught up, as each scrape first asks it to, may lack a deletion. */
    private boolean isPending(int shard) {
        HostedReplica hosted = host.findReplica(shard);
        return hosted == null
                || !hosted.hasCaughtUp()
                || !hosted.archive.getRooms().listPendingErasures(1).isEmpty()
                || hosted.archive.getPlayerErasures().hasPendingWork()
                || replacedSnapshots.getOrDefault(shard, List.of()).stream().anyMatch(Files::exists);
    }

    private interface ReplicaTask {
        void run(int shard, HostedReplica hosted)
                throws InterruptedException, ExecutionException, TimeoutException, IOException;
    }

    private void visitReplicas(ReplicaTask task) {
        for (int shard : cluster.getShardIds()) {
            try {
                HostedReplica hosted = host.findReplica(shard);
                if (hosted != null) {
                    task.run(shard, hosted);
                }
            } catch (InterruptedException exception) {
                Thread.currentThread().interrupt();
                return;
            } catch (ExecutionException | TimeoutException | IOException | RuntimeException exception) {
                LOGGER.warn("The erasure in shard {} will be retried: {}", shard, exception.toString());
            }
        }
    }

    /** An idle replica would never replace its snapshot. Runs on the thread of the passes, whose snapshots it must not overlap. */
    private void releaseObsoleteTables(int shard, HostedReplica hosted)
            throws InterruptedException, ExecutionException, TimeoutException, IOException {
        long now = System.nanoTime();
        if (now - nextReleaseTimes.getOrDefault(shard, now) < 0
                || hosted.getLog().isRecovering()) {
            return;
        }
        List<Path> snapshots = host.getRaftDirectory(shard).listSnapshots();
        if (snapshots.size() == 1 && SnapshotTables.hasExcessObsoleteBytes(snapshots.getFirst())) {
            nextReleaseTimes.put(shard, now + MIN_RELEASE_INTERVAL.toNanos());
            takeSnapshot(shard, hosted);
        }
    }

    private void eraseIfDue(int shard, HostedReplica hosted)
            throws InterruptedException, ExecutionException, TimeoutException, IOException {
        long startedAt = System.nanoTime();
        awaitResult(hosted.awaitDeferredEntries());
        if (startedAt - nextPassTimes.getOrDefault(shard, startedAt) < 0
                || hosted.getLog().isRecovering()
                || (hosted.archive.getRooms().listPendingErasures(1).isEmpty()
                        && hosted.archive
                                .getPlayerErasures()
                                .listPendingCompactions(1)
                                .isEmpty())) {
            return;
        }
        int roomCount;
        do {
            roomCount = runPass(shard, hosted);
            LOGGER.info("Erased the deleted data of {} rooms from shard {}", roomCount, shard);
        } while (roomCount >= MAX_ROOMS_PER_PASS);
        nextPassTimes.put(shard, startedAt + interval.toNanos());
    }

    /** Returns the number of deleted rooms plus that of rooms with erased players. */
    private int runPass(int shard, HostedReplica hosted)
            throws InterruptedException, ExecutionException, TimeoutException, IOException {
        RoomStore rooms = hosted.archive.getRooms();
        ShardReplica replica = awaitResult(CompletableFuture.supplyAsync(hosted::getReplica, hosted.thread));
        List<String> roomIds = rooms.listPendingErasures(MAX_ROOMS_PER_PASS);
        PlayerErasureStore players = hosted.archive.getPlayerErasures();
        Map<String, Long> erasureCounts = players.listPendingCompactions(MAX_ROOMS_PER_PASS);
        // The log is truncated in whole segments, and only up to the snapshot before the latest.
        long lastErasedIndex = hosted.getLog().startNewSegment();
        // This also replaces the stored live state, which may hold the rooms' seats and questions.
        takeSnapshot(shard, hosted);

        List<KeyRange> ranges = new ArrayList<>(RoomStore.listDataRanges(roomIds));
        ranges.forEach(hosted.store::deleteRange);
        ranges.addAll(RoomStore.listDataRanges(erasureCounts.keySet().stream()
                .filter(Predicate.not(Set.copyOf(roomIds)::contains))
                .toList()));
        ranges.addAll(RoomStore.listSharedDataRanges());
        // A compaction keeps every value that an open view, such as that of a backup, can read.
        CompletableFuture<Void> viewsClosed = hosted.store.awaitOpenViews();
        hosted.erasureDeadline.startWait(System.nanoTime());
        viewsClosed.get(VIEW_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        hosted.erasureDeadline.finishWait();
        if (!hosted.store.compactRanges(ranges)) {
            throw new IllegalStateException("the store was closed or replaced during its compaction");
        }
        replacedSnapshots.put(shard, host.getRaftDirectory(shard).listSnapshots());
        takeSnapshot(shard, hosted);
        waitForTruncation(hosted, lastErasedIndex);

        for (String roomId : roomIds) {
            updateStore(hosted, replica, () -> rooms.markErased(roomId));
        }
        for (Map.Entry<String, Long> room : erasureCounts.entrySet()) {
            updateStore(hosted, replica, () -> players.markCompacted(room.getKey(), room.getValue()));
        }
        return roomIds.size() + erasureCounts.size();
    }

    private static void waitForTruncation(HostedReplica hosted, long index)
            throws InterruptedException, TimeoutException {
        long deadlineNanos = System.nanoTime() + TRUNCATION_TIMEOUT.toNanos();
        while (hosted.getLog().holdsEntriesUpTo(index)) {
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new TimeoutException("the log still holds entries up to index=" + index);
            }
            Thread.sleep(TRUNCATION_POLL_INTERVAL);
        }
    }

    private static void updateStore(HostedReplica hosted, ShardReplica replica, Runnable update)
            throws InterruptedException, ExecutionException, TimeoutException {
        awaitResult(CompletableFuture.runAsync(
                () -> {
                    if (!replica.equals(hosted.getReplica())) {
                        throw new IllegalStateException("the replica has installed another node's snapshot");
                    }
                    update.run();
                },
                hosted.thread));
    }

    /** Raft takes no snapshot unless an entry was applied since the last one. */
    private void takeSnapshot(int shard, HostedReplica hosted)
            throws InterruptedException, ExecutionException, TimeoutException {
        if (awaitResult(client.sendRequest(shard, new HostRequest.AppendEmptyEntry()))
                instanceof HostReply.Failure failure) {
            throw new IllegalStateException("the primary appended no entry: " + failure.reason());
        }
        awaitResult(hosted.getLog().confirmRead());
        awaitResult(hosted.getLog().takeSnapshot());
    }

    private static <T> T awaitResult(CompletableFuture<T> future)
            throws InterruptedException, ExecutionException, TimeoutException {
        return future.get(STEP_TIMEOUT_MINUTES, TimeUnit.MINUTES);
    }
}
