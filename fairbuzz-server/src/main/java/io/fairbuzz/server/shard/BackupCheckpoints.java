package io.fairbuzz.server.shard;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.archive.StoredValue;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.server.storage.RocksStore;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/** The checkpoints from which this node's replicas export backups. Each holds a shard's state at one log index. Thread-safe. */
final class BackupCheckpoints {
    /** A checkpoint delays erasure and keeps overwritten values on disk. */
    private static final int MAX_CHECKPOINT_COUNT = 16;

    private static final Executor IDLE_CHECK_DELAY = CompletableFuture.delayedExecutor(30, TimeUnit.SECONDS);

    private record Checkpoint(HostedReplica replica, RocksStore.View view, AtomicBoolean recentlyRead) {}

    private final Map<Long, Checkpoint> checkpoints = new ConcurrentHashMap<>();
    private final SecureRandom random = new SecureRandom();
    private final Executor readThreads;

    BackupCheckpoints(Executor readThreads) {
        this.readThreads = readThreads;
    }

    /** The checkpoint holds every record that was committed before this call. */
    CompletableFuture<HostReply> createCheckpoint(HostedReplica hosted) {
        return hosted.getLog()
                .confirmRead()
                .thenComposeAsync(
                        _ -> {
                            HostReply.Reason refusal = hosted.findRefusal(new HostRequest.CreateCheckpoint());
                            return refusal == null
                                    ? ShardSnapshots.openView(hosted.archive, hosted.store, readThreads)
                                            .thenApplyAsync(view -> addCheckpoint(hosted, view), readThreads)
                                    : CompletableFuture.completedFuture(new HostReply.Failure(refusal));
                        },
                        hosted.thread);
    }

    /** The result is empty unless this replica holds the checkpoint. */
    CompletableFuture<Optional<HostReply>> exportPage(HostedReplica hosted, HostRequest.ExportCheckpoint request) {
        return CompletableFuture.supplyAsync(
                () -> Optional.ofNullable(checkpoints.get(request.checkpointId()))
                        .filter(checkpoint -> checkpoint.replica().equals(hosted))
                        .map(checkpoint -> readPage(checkpoint, request)),
                readThreads);
    }

    private HostReply readPage(Checkpoint checkpoint, HostRequest.ExportCheckpoint request) {
        synchronized (checkpoint) {
            checkpoint.recentlyRead().set(true);
            List<StoredValue> values =
                    new Archive(checkpoint.view()).exportValues(HexFormat.of().parseHex(request.afterKey()));
            if (values.isEmpty()) {
                removeCheckpoint(request.checkpointId(), checkpoint);
            }
            return new HostReply.Values(values);
        }
    }

    private synchronized HostReply addCheckpoint(HostedReplica hosted, RocksStore.View view) {
        if (checkpoints.size() >= MAX_CHECKPOINT_COUNT) {
            view.close();
            return new HostReply.Failure(HostReply.Reason.OVERLOADED);
        }
        long checkpointId = random.nextLong(HostReply.CheckpointCreated.MAX_ID);
        Checkpoint checkpoint = new Checkpoint(hosted, view, new AtomicBoolean());
        checkpoints.put(checkpointId, checkpoint);
        removeWhenIdle(checkpointId, checkpoint);
        return new HostReply.CheckpointCreated(checkpointId);
    }

    private void removeWhenIdle(long checkpointId, Checkpoint checkpoint) {
        IDLE_CHECK_DELAY.execute(() -> {
            if (checkpoint.recentlyRead().getAndSet(false)) {
                removeWhenIdle(checkpointId, checkpoint);
            } else {
                removeCheckpoint(checkpointId, checkpoint);
            }
        });
    }

    private void removeCheckpoint(long checkpointId, Checkpoint checkpoint) {
        checkpoints.remove(checkpointId);
        synchronized (checkpoint) {
            checkpoint.view().close();
        }
    }
}
