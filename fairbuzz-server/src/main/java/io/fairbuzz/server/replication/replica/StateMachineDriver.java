package io.fairbuzz.server.replication.replica;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import com.alipay.sofa.jraft.entity.LeaderChangeContext;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.error.RaftException;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.recovery.Stage;
import io.fairbuzz.server.replication.ReplicatedStateMachine;
import io.fairbuzz.server.replication.raft.CommitTracker;
import io.fairbuzz.server.replication.raft.RaftNode;
import io.fairbuzz.server.replication.raft.RaftRequestSender;
import io.fairbuzz.server.replication.raft.RaftTimers;
import io.fairbuzz.server.replication.raft.ReplicationContext;
import io.fairbuzz.server.replication.raft.RunningDigest;
import io.fairbuzz.server.replication.recovery.ReplicaAdmission;
import io.fairbuzz.server.replication.storage.IoAction;
import io.fairbuzz.server.replication.storage.OwnerTag;
import io.fairbuzz.server.replication.storage.SnapshotFiles;
import io.fairbuzz.server.storage.StallWatchdog;
import io.micrometer.core.instrument.Counter;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Translates the library's callbacks for a {@link ReplicatedStateMachine}, on the library's state machine thread. */
final class StateMachineDriver extends StateMachineAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(StateMachineDriver.class);
    private static final int ENTRY_OVERHEAD_BYTES = 48;

    /** Makes every replica record its {@link RunningDigest} at the same index. */
    private static final byte[] CHECKPOINT_ENTRY = {0};

    /** Starts a checkpoint entry of protocol version 3, whose remaining bytes name a range of the store. */
    private static final byte[] STORE_CHECKPOINT_PREFIX = {0, 1};

    private final RaftNode node;
    private final ReplicatedStateMachine stateMachine;
    private final ReplicationContext context;
    private final ReplicaAdmission admission;
    private final CommitTracker commitTracker;
    private final RaftRequestSender requestSender;
    private final RunningDigest digest;
    private final OwnerTag ownerTag;
    private final DivergenceDetector divergenceDetector;
    private final Executor replicaExecutor;
    private final Counter appliedEntries;
    private final Counter electionsWon;
    private volatile @Nullable String leader;
    private volatile long leaderTerm;
    private volatile @Nullable Leadership leadership;
    private boolean checkpointScheduled;
    private long lastLedTerm;
    private long bytesUntilSnapshot;

    StateMachineDriver(
            RaftNode node,
            ReplicatedStateMachine stateMachine,
            ReplicationContext context,
            ReplicaAdmission admission,
            CommitTracker commitTracker,
            RaftRequestSender requestSender,
            RunningDigest digest,
            OwnerTag ownerTag,
            DivergenceDetector divergenceDetector,
            Executor replicaExecutor) {
        this.node = node;
        this.stateMachine = stateMachine;
        this.context = context;
        this.admission = admission;
        this.commitTracker = commitTracker;
        this.requestSender = requestSender;
        this.digest = digest;
        this.ownerTag = ownerTag;
        this.divergenceDetector = divergenceDetector;
        this.replicaExecutor = replicaExecutor;
        appliedEntries = Counter.builder("fairbuzz.replication.applied.entries")
                .description("Log entries that this node's replicas have applied")
                .register(context.meters());
        electionsWon = Counter.builder("fairbuzz.replication.elections.won")
                .description("Elections that this node's replicas have won")
                .register(context.meters());
        resetSnapshotThreshold();
    }

    @Nullable
    String getLeader() {
        return leader;
    }

    long getLeaderTerm() {
        return leaderTerm;
    }

    @Nullable
    Leadership getLeadership() {
        return leadership;
    }

    @Override
    public void onApply(Iterator entries) {
        while (entries.hasNext()) {
            commitTracker.recordCommit(entries.getTerm(), entries.getIndex());
            byte[] data = admission.skipsEntry(entries.getTerm(), entries.getIndex())
                    ? new byte[0]
                    : convertToArray(entries.getData());
            if (!isInternalEntry(data)) {
                runOrHalt("apply an entry", () -> stateMachine.apply(entries.getIndex(), entries.getTerm(), data));
                digest.addEntry(entries.getIndex(), data);
                scheduleCheckpoint();
            } else if (data.length > 0) {
                runOrHalt("record a checkpoint", () -> recordCheckpoint(entries.getIndex(), data));
            }
            if (entries.done() != null) {
                entries.done().run(Status.OK());
            }
            bytesUntilSnapshot -= data.length + ENTRY_OVERHEAD_BYTES;
            appliedEntries.increment();
            entries.next();
        }
        // Truncating the log during a long copy would make the follower start over, possibly for ever.
        if (bytesUntilSnapshot <= 0 && !requestSender.isInstallingSnapshot()) {
            resetSnapshotThreshold();
            context.blockingExecutor().execute(() -> node.snapshot(null));
        }
    }

    static boolean isInternalEntry(byte[] data) {
        return data.length == 0
                || Arrays.equals(data, CHECKPOINT_ENTRY)
                || Arrays.equals(
                        data,
                        0,
                        Math.min(data.length, STORE_CHECKPOINT_PREFIX.length),
                        STORE_CHECKPOINT_PREFIX,
                        0,
                        STORE_CHECKPOINT_PREFIX.length);
    }

    static boolean isCheckpoint(@Nullable ByteBuffer data) {
        return data != null
                && data.hasRemaining()
                && isInternalEntry(convertToArray(
                        data.slice(data.position(), Math.min(data.remaining(), STORE_CHECKPOINT_PREFIX.length))));
    }

    /** {@link CommitTracker} requires that the previous checkpoint has been applied. */
    private void scheduleCheckpoint() {
        Leadership current = leadership;
        if (current != null && !checkpointScheduled) {
            checkpointScheduled = true;
            byte[] range = stateMachine.findNextStoreRange();
            byte[] entry = range == null
                    ? CHECKPOINT_ENTRY
                    : new BinaryWriter()
                            .appendBytes(STORE_CHECKPOINT_PREFIX)
                            .appendBytes(range)
                            .toByteArray();
            RaftTimers.SCHEDULER.schedule(
                    () -> replicaExecutor.execute(() -> current.appendEntry(entry)),
                    context.options().getCheckpointDelayMillis(),
                    TimeUnit.MILLISECONDS);
        }
    }

    private void recordCheckpoint(long index, byte[] entry) {
        checkpointScheduled = false;
        CompletableFuture<Long> stateDigest = stateMachine.readStateDigest();
        if (entry.length >= STORE_CHECKPOINT_PREFIX.length) {
            // A replica that replays its log records no such checkpoint, which would slow its start.
            stateDigest = admission.getStage() != Stage.RECOVERED
                    ? new CompletableFuture<>()
                    : stateDigest.thenCombine(
                            stateMachine.readStoreDigest(
                                    Arrays.copyOfRange(entry, STORE_CHECKPOINT_PREFIX.length, entry.length)),
                            RunningDigest::mixValue);
        }
        digest.addCheckpoint(index, stateDigest).thenRun(divergenceDetector::scheduleComparison);
    }

    private static byte[] convertToArray(@Nullable ByteBuffer buffer) {
        byte[] data = new byte[buffer == null ? 0 : buffer.remaining()];
        if (buffer != null) {
            buffer.get(buffer.position(), data);
        }
        return data;
    }

    /** The threshold is random so that a group's replicas do not all save a snapshot in the same burst. */
    private void resetSnapshotThreshold() {
        bytesUntilSnapshot = (long) (context.options().snapshotLogBytes()
                * ThreadLocalRandom.current().nextDouble(0.6, 1));
    }

    @Override
    public void onSnapshotSave(SnapshotWriter writer, Closure done) {
        runOrHalt("start a snapshot", () -> {
            CompletableFuture<Void> saved = stateMachine.saveSnapshot(Path.of(writer.getPath()));
            RunningDigest.Saved savedDigest = digest.captureState();
            saved.whenCompleteAsync(
                    (_, _) -> finishSnapshot(saved, savedDigest, writer, done), context.blockingExecutor());
        });
    }

    private void finishSnapshot(
            CompletableFuture<Void> saved, RunningDigest.Saved savedDigest, SnapshotWriter writer, Closure done) {
        Status status = new Status(RaftError.ECANCELED, "the replica is stopping");
        try {
            if (node.getNodeState().isActive()) {
                runOrHalt("save a snapshot", () -> {
                    saved.join();
                    savedDigest.writeFile(Path.of(writer.getPath()));
                    ownerTag.tagSnapshot(Path.of(writer.getPath()));
                    try (var _ = StallWatchdog.INSTANCE.watchSnapshotSave(writer.getPath());
                            SnapshotReader previous = node.openLatestSnapshot()) {
                        SnapshotFiles.addAllFiles(writer, previous);
                    }
                });
                status = Status.OK();
            }
        } finally {
            done.run(status);
        }
    }

    @Override
    public boolean onSnapshotLoad(SnapshotReader reader) {
        try {
            SnapshotFiles.verifySizesAndSmallFiles(reader);
            ownerTag.verifySnapshot(Path.of(reader.getPath()));
            stateMachine.loadSnapshot(Path.of(reader.getPath()));
            digest.loadSnapshot(Path.of(reader.getPath()));
            divergenceDetector.scheduleComparison();
            return true;
        } catch (Throwable e) {
            halt("load a snapshot", e);
            return false;
        }
    }

    @Override
    public void onLeaderStart(long term) {
        Leadership started = new Leadership(node, term, replicaExecutor);
        if (term == lastLedTerm) {
            started.stepDown("a leadership transfer timed out");
            return;
        }
        LOG.info("groupId={} is led by this node in term={}", node.getGroupId(), term);
        lastLedTerm = term;
        electionsWon.increment();
        admission.recordLeadership();
        // Starts the digest of a new log, and covers the last entries of the previous leader.
        started.appendEntry(CHECKPOINT_ENTRY);
        leadership = started;
        leaderTerm = term;
        leader = context.transport().getLocalNodeId();
        runOrHalt("start leading", () -> stateMachine.onLeaderStart(term));
    }

    @Override
    public void onLeaderStop(Status status) {
        Leadership ended = leadership;
        // The library also reports the end of a leadership whose first entry never committed.
        if (ended != null) {
            LOG.info("groupId={} is no longer led by this node: {}", node.getGroupId(), status.getErrorMsg());
            ended.refuseFurtherEntries();
            leadership = null;
            leader = null;
            runOrHalt("stop leading", stateMachine::onLeaderStop);
        }
    }

    @Override
    public void onStartFollowing(LeaderChangeContext change) {
        leaderTerm = change.getTerm();
        leader = change.getLeaderId().getIp();
    }

    @Override
    public void onStopFollowing(LeaderChangeContext change) {
        leader = null;
        runOrHalt("prepare for an election", stateMachine::onLeaderLoss);
    }

    @Override
    public void onConfigurationCommitted(Configuration configuration) {
        admission.recordMembers(RaftNode.listNodeIds(configuration));
    }

    @Override
    public void onError(RaftException error) {
        halt("continue after " + error.getStatus(), error);
    }

    /** The library logs most exceptions from a state machine and carries on. */
    private void runOrHalt(String description, IoAction action) {
        try {
            action.run();
        } catch (Throwable e) {
            halt(description, e);
            throw new IllegalStateException(e);
        }
    }

    private void halt(String description, Throwable cause) {
        context.onFatalError().accept("groupId=" + node.getGroupId() + " cannot " + description, cause);
    }
}
