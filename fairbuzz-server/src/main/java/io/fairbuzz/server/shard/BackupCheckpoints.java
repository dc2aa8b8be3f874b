package io.fairbuzz.server.shard;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.archive.ChangeJournal;
import io.fairbuzz.core.archive.ChangePosition;
import io.fairbuzz.core.archive.KeyValueStore;
import io.fairbuzz.core.archive.StoredValue;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.log.ShardState;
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
import java.util.function.Function;

/** The checkpoints from which this node's replicas export backups. Each holds a shard's state at one log index. Thread-safe. */
final class BackupCheckpoints {
    /** A checkpoint delays erasure and keeps overwritten values on disk. */
    private static final int MAX_CHECKPOINT_COUNT = 16;

    /** Each follower reads a checkpoint of every primary at once, and briefly. */
    private static final int MAX_CHANGE_CHECKPOINT_COUNT = 512;

    private static final Executor IDLE_CHECK_DELAY = CompletableFuture.delayedExecutor(30, TimeUnit.SECONDS);

    /** {@code pages} takes the last key of the previous page. */
    private record Checkpoint(
            HostedReplica replica,
            RocksStore.View view,
            Function<byte[], List<StoredValue>> pages,
            boolean hasChanges,
            AtomicBoolean recentlyRead) {}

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
                                            .thenApplyAsync(
                                                    view -> addCheckpoint(
                                                            hosted, view, new Archive(view)::exportValues, false),
                                                    readThreads)
                                    : CompletableFuture.completedFuture(new HostReply.Failure(refusal));
                        },
                        hosted.thread);
    }

    /** Like {@link #createCheckpoint}, for a continuous backup. Only a primary answers, because a follower defers a burst's entries. */
    CompletableFuture<Optional<HostReply>> openChanges(HostedReplica hosted, HostRequest.OpenChanges request) {
        if (!hosted.isLeading()) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        Checkpoint replaced = checkpoints.get(request.replacedCheckpointId());
        if (replaced != null) {
            readThreads.execute(() -> removeCheckpoint(request.replacedCheckpointId(), replaced));
        }
        return hosted.getLog()
                .confirmRead()
                .thenComposeAsync(_ -> captureChanges(hosted, request), hosted.thread)
                .thenApply(Optional::of);
    }

    private CompletableFuture<HostReply> captureChanges(HostedReplica hosted, HostRequest.OpenChanges request) {
        ShardState state = hosted.getReplica().getState();
        HostReply.Reason refusal = state.hasUnmarkedLoss(hosted.getLog().getLeaderTerm())
                ? HostReply.Reason.UNAVAILABLE
                : hosted.findRefusal(request);
        if (refusal != null) {
            return CompletableFuture.completedFuture(new HostReply.Failure(refusal));
        }
        ChangeJournal journal = hosted.archive.getJournal();
        ChangePosition position = new ChangePosition(
                state.getEpoch(),
                journal.getAppliedIndex(),
                journal.getLastShowIndex(),
                state.getFeedLength(),
                journal.getArchivedPosition());
        boolean isWholeCopy = request.afterIndex() == HostRequest.OpenChanges.ALL_VALUES;
        boolean isComplete = isWholeCopy || journal.hasChangesAfter(request.afterIndex());
        if (!isComplete || request.afterIndex() >= position.index()) {
            return CompletableFuture.completedFuture(
                    new HostReply.Changes(HostReply.Changes.NO_CHECKPOINT, isComplete, position));
        }
        Function<KeyValueStore, Function<byte[], List<StoredValue>>> createPages =
                isWholeCopy ? hosted.archive.captureAllChanges() : hosted.archive.captureChanges(request.afterIndex());
        RocksStore.View view = hosted.store.openView();
        return CompletableFuture.supplyAsync(
                () -> {
                    HostReply reply = addCheckpoint(hosted, view, createPages.apply(view), true);
                    return reply instanceof HostReply.CheckpointCreated(long checkpointId)
                            ? new HostReply.Changes(checkpointId, true, position)
                            : reply;
                },
                readThreads);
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
            List<StoredValue> values = checkpoint.pages().apply(HexFormat.of().parseHex(request.afterKey()));
            if (values.isEmpty()) {
                removeCheckpoint(request.checkpointId(), checkpoint);
            }
            return checkpoint.hasChanges() ? new HostReply.ChangedValues(values) : new HostReply.Values(values);
        }
    }

    private synchronized HostReply addCheckpoint(
            HostedReplica hosted, RocksStore.View view, Function<byte[], List<StoredValue>> pages, boolean hasChanges) {
        long count = checkpoints.values().stream()
                .filter(other -> other.hasChanges() == hasChanges)
                .count();
        if (count >= (hasChanges ? MAX_CHANGE_CHECKPOINT_COUNT : MAX_CHECKPOINT_COUNT)) {
            view.close();
            return new HostReply.Failure(HostReply.Reason.OVERLOADED);
        }
        long checkpointId = random.nextLong(HostReply.CheckpointCreated.MAX_ID);
        Checkpoint checkpoint = new Checkpoint(hosted, view, pages, hasChanges, new AtomicBoolean());
        checkpoints.put(checkpointId, checkpoint);
        hosted.erasureDeadline.addCheckpoint(checkpointId, () -> removeCheckpoint(checkpointId, checkpoint));
        removeWhenIdle(checkpointId);
        return new HostReply.CheckpointCreated(checkpointId);
    }

    /** The timer holds only the ID, so that a finished checkpoint's values can be collected. */
    private void removeWhenIdle(long checkpointId) {
        IDLE_CHECK_DELAY.execute(() -> {
            Checkpoint checkpoint = checkpoints.get(checkpointId);
            if (checkpoint == null) {
                return;
            }
            if (checkpoint.recentlyRead().getAndSet(false)) {
                removeWhenIdle(checkpointId);
            } else {
                removeCheckpoint(checkpointId, checkpoint);
            }
        });
    }

    private void removeCheckpoint(long checkpointId, Checkpoint checkpoint) {
        checkpoints.remove(checkpointId);
        checkpoint.replica().erasureDeadline.removeCheckpoint(checkpointId);
        synchronized (checkpoint) {
            checkpoint.view().close();
        }
    }
}
