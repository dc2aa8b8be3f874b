package io.fairbuzz.server.replication.replica;

import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.google.protobuf.Message;
import io.fairbuzz.core.recovery.ReplicaReport;
import io.fairbuzz.core.recovery.Stage;
import io.fairbuzz.server.replication.ReplicaStatus;
import io.fairbuzz.server.replication.ReplicatedLog;
import io.fairbuzz.server.replication.ReplicatedStateMachine;
import io.fairbuzz.server.replication.ReplicationException;
import io.fairbuzz.server.replication.raft.CommitFile;
import io.fairbuzz.server.replication.raft.CommitTracker;
import io.fairbuzz.server.replication.raft.RaftNode;
import io.fairbuzz.server.replication.raft.RaftNodeOptions;
import io.fairbuzz.server.replication.raft.RaftRequestHandler;
import io.fairbuzz.server.replication.raft.RaftRequestSender;
import io.fairbuzz.server.replication.raft.ReadConfirmer;
import io.fairbuzz.server.replication.raft.ReplicaRecovery;
import io.fairbuzz.server.replication.raft.ReplicationContext;
import io.fairbuzz.server.replication.raft.RunningDigest;
import io.fairbuzz.server.replication.raft.StatusFuture;
import io.fairbuzz.server.replication.recovery.RaftControl;
import io.fairbuzz.server.replication.recovery.RecoveryMessages;
import io.fairbuzz.server.replication.recovery.ReplicaAdmission;
import io.fairbuzz.server.replication.recovery.ReplicaWatermark;
import io.fairbuzz.server.replication.recovery.SoleMemberCheck;
import io.fairbuzz.server.replication.recovery.WatermarkFile;
import io.fairbuzz.server.replication.storage.OwnerTag;
import io.fairbuzz.server.replication.storage.ReplicaDirectory;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Assembles one replica from the library's Raft node and the components around it. */
final class RaftReplica implements ReplicatedLog {
    private final RaftNode node;
    private final RaftNodeOptions nodeOptions;
    /** Runs everything that may wait for the node's lock. {@link RaftRequestHandler} bounds its queue. */
    private final ThreadPoolExecutor executor;

    private final WatermarkFile watermarkFile;
    private final ReplicaWatermark watermark;
    private final SoleMemberCheck soleMemberCheck;
    private final CommitTracker commitTracker;
    private final ReadConfirmer readConfirmer;
    private final ReplicaRecovery recovery;
    private final ReplicaAdmission admission;
    private final RaftRequestSender requestSender;
    private final RunningDigest digest = new RunningDigest();
    private final DivergenceDetector divergenceDetector;
    private final StateMachineDriver driver;
    private final RaftRequestHandler requestHandler;
    private final GroupAdministrator administrator;
    private final LeaderCrashDetector crashDetector;
    private final Consumer<RaftReplica> onClose;

    RaftReplica(
            ReplicationContext context,
            String groupId,
            ReplicaDirectory directory,
            List<String> initialMembers,
            ReplicatedStateMachine stateMachine,
            Consumer<RaftReplica> onClose)
            throws IOException {
        this.onClose = onClose;
        node = new RaftNode(groupId, context.transport().getLocalNodeId());
        executor = new ThreadPoolExecutor(
                1,
                1,
                0,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().daemon().name("raft-" + groupId).factory(),
                new ThreadPoolExecutor.DiscardPolicy());
        readConfirmer =
                new ReadConfirmer(node, Duration.ofMillis(context.options().getStepDownTimeoutMillis()));
        ReplicaDirectory.Owner owner = directory.findOwner();
        watermarkFile = new WatermarkFile(context.transport().getLocalNodeId(), directory.path());
        watermark = new ReplicaWatermark(
                watermarkFile, owner == null ? null : owner.clusterId(), new SecureRandom(), context.onFatalError());
        soleMemberCheck = new SoleMemberCheck(directory, watermark);
        commitTracker = new CommitTracker(
                node,
                new CommitFile(directory.getCommitFile(), context.blockingExecutor()),
                StateMachineDriver::isCheckpoint);
        recovery = new ReplicaRecovery(
                node,
                context,
                initialMembers,
                stateMachine,
                directory,
                watermark,
                commitTracker,
                readConfirmer,
                executor);
        admission = recovery.getAdmission();
        node.setCandidacyGuard(admission::canLeadAlone);
        requestSender = new RaftRequestSender(node, context, recovery, executor);
        divergenceDetector = new DivergenceDetector(node, context, digest, directory.getDivergenceFile(), executor);
        driver = new StateMachineDriver(
                node,
                stateMachine,
                context,
                admission,
                commitTracker,
                requestSender,
                digest,
                new OwnerTag(directory.getLogDirectory()),
                divergenceDetector,
                executor);
        requestHandler = new RaftRequestHandler(node, context, recovery, executor);
        administrator = new GroupAdministrator(node, context, driver, admission, executor);
        crashDetector = new LeaderCrashDetector(node, context.transport(), executor);
        nodeOptions = new RaftNodeOptions(node, context, directory, initialMembers, driver, requestSender, watermark);
        nodeOptions.getLogStorage().setLoadListener(entry -> {
            commitTracker.observeStoredEntry(entry);
            soleMemberCheck.observeStoredEntry(entry);
        });
    }

    void start() throws IOException {
        if (!node.init(nodeOptions)) {
            throw new IOException("its log, vote or snapshot is unreadable or incomplete");
        }
        try {
            if (!node.hasDeferredInitialElection()) {
                soleMemberCheck.verifyMembers(
                        node.readState().members(), node.getServerId().getIp());
            }
        } catch (IOException e) {
            close();
            throw e;
        }
        recovery.start();
    }

    void handleRequest(String fromNodeId, Message request, Consumer<Message> respond) {
        if (request instanceof GetFileRequest) {
            requestSender.recordChunkRequest(fromNodeId);
        }
        requestHandler.handleRequest(fromNodeId, request, respond);
    }

    CompletableFuture<ReplicaReport> createReport(String fromNodeId, RecoveryMessages.ReportRequest request) {
        if (request.incarnation() != null) {
            watermark.recordPeerRequest(fromNodeId, request.incarnation());
        }
        return CompletableFuture.supplyAsync(admission::createReport, executor);
    }

    ReplicaRecovery getRecovery() {
        return recovery;
    }

    DivergenceDetector.Reply findCheckpoint(long index) {
        return new DivergenceDetector.Reply(digest.findCheckpoint(index));
    }

    boolean hasDigestMismatch() {
        return !divergenceDetector.getDisagreeingNodes().isEmpty();
    }

    void handleDisconnect(String nodeId) {
        if (nodeId.equals(getLeader())) {
            crashDetector.handleLeaderDisconnect(nodeId);
        }
    }

    @Override
    public void append(long term, byte[] data) {
        if (StateMachineDriver.isInternalEntry(data) || data.length > MAX_ENTRY_BYTES) {
            throw new IllegalArgumentException(
                    "entry of byteCount=" + data.length + " is reserved or is outside 1.." + MAX_ENTRY_BYTES);
        }
        Leadership leadership = driver.getLeadership();
        if (leadership != null && leadership.getTerm() == term) {
            leadership.appendEntry(data);
        }
    }

    @Override
    public CompletableFuture<Void> confirmRead() {
        return isRecovering()
                ? CompletableFuture.failedFuture(
                        new ReplicationException("groupId=" + node.getGroupId() + " is recovering on this node"))
                : readConfirmer.confirmRead();
    }

    @Override
    public @Nullable String getLeader() {
        return driver.getLeader();
    }

    @Override
    public long getLeaderTerm() {
        return driver.getLeaderTerm();
    }

    @Override
    public int countResponsiveFollowers() {
        return requestSender.countResponsiveFollowers();
    }

    @Override
    public boolean isRecovering() {
        return admission.getStage() != Stage.RECOVERED;
    }

    @Override
    public @Nullable String getExclusionReason() {
        return admission.getExclusionReason();
    }

    @Override
    public ReplicaStatus getStatus() {
        RaftControl.RaftState state = node.readState();
        return new ReplicaStatus(
                node.getGroupId(),
                getLeader(),
                state.term(),
                state.lastLogPosition().index(),
                state.commitIndex(),
                state.appliedIndex(),
                state.members(),
                isRecovering(),
                admission.getMissingNodes(),
                divergenceDetector.getDisagreeingNodes(),
                !watermarkFile.isOpen());
    }

    @Override
    public CompletableFuture<Void> changeMembers(List<String> members) {
        return administrator.changeMembers(List.copyOf(members));
    }

    @Override
    public CompletableFuture<Void> transferLeadership(String nodeId) {
        return administrator.transferLeadership(nodeId);
    }

    @Override
    public long startNewSegment() {
        RaftControl.RaftState state = node.readState();
        long index = Math.max(state.commitIndex(), state.appliedIndex());
        nodeOptions.getLogStorage().requestNewSegmentAfter(index);
        return index;
    }

    @Override
    public boolean holdsEntriesUpTo(long index) {
        return nodeOptions.getLogStorage().holdsEntriesUpTo(index);
    }

    @Override
    public CompletableFuture<Void> takeSnapshot() {
        StatusFuture saved = new StatusFuture(node.getGroupId(), "save a snapshot");
        if (requestSender.isInstallingSnapshot()) {
            saved.fail("a follower is copying the previous one");
        } else {
            node.snapshot(saved);
        }
        return saved;
    }

    /** A leader tells its most advanced follower to start an election at once. */
    @Override
    public void close() {
        onClose.accept(this);
        Leadership leadership = driver.getLeadership();
        if (leadership != null) {
            leadership.refuseFurtherEntries();
        }
        node.shutdown();
        try {
            node.join();
            executor.shutdown();
            executor.awaitTermination(1, TimeUnit.MINUTES);
            recovery.storeShutdownToken();
            watermark.close();
            commitTracker.close();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        administrator.close();
    }
}
