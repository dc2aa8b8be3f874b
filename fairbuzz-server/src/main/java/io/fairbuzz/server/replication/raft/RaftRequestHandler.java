package io.fairbuzz.server.replication.raft;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ReadIndexRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.rpc.RpcResponseClosureAdapter;
import com.alipay.sofa.jraft.storage.FileService;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.google.protobuf.Message;
import io.fairbuzz.core.recovery.Stage;
import io.fairbuzz.server.replication.recovery.ReplicaAdmission;
import io.fairbuzz.server.replication.storage.SnapshotFiles;
import java.io.IOException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Passes other nodes' Raft requests to one replica, as far as the recovery rule allows. */
public final class RaftRequestHandler {
    static final RequestVoteResponse VOTE_REFUSAL =
            RequestVoteResponse.newBuilder().setTerm(0).setGranted(false).build();

    private static final Logger LOG = LoggerFactory.getLogger(RaftRequestHandler.class);
    private static final int MAX_QUEUED_TASKS = 1024;
    private static final ErrorResponse RECOVERING = RaftRpc.createError(RaftError.EBUSY, "the replica is recovering");

    private final RaftNode node;
    private final ReplicationContext context;
    private final ReplicaRecovery recovery;
    private final ReplicaAdmission admission;
    private final ThreadPoolExecutor replicaExecutor;

    /** The AppendEntries requests in {@link #replicaExecutor}, which a later one must not overtake. */
    private final AtomicInteger queuedAppendCount = new AtomicInteger();

    public RaftRequestHandler(
            RaftNode node, ReplicationContext context, ReplicaRecovery recovery, ThreadPoolExecutor replicaExecutor) {
        this.node = node;
        this.context = context;
        this.recovery = recovery;
        admission = recovery.getAdmission();
        this.replicaExecutor = replicaExecutor;
    }

    /** Called on a transport thread, which must not wait for the node's lock: an election holds it during an fsync. */
    public void handleRequest(String fromNodeId, Message request, Consumer<Message> respond) {
        if (admission.getStage() == Stage.COLLECTING) {
            admission.addNodeToAsk(fromNodeId);
            respond.accept(RECOVERING);
            return;
        }
        if (!recovery.admitMessage(fromNodeId, request)) {
            respond.accept(RECOVERING);
            return;
        }
        if (replicaExecutor.getQueue().size() >= MAX_QUEUED_TASKS) {
            respond.accept(RaftRpc.createError(RaftError.EBUSY, "the replica's queue is full"));
            return;
        }
        Runnable task = () -> processRequest(request, respond);
        switch (request) {
            case GetFileRequest _ ->
                context.uploadThrottle()
                        .scheduleChunk(() -> context.blockingExecutor().execute(task));
            case InstallSnapshotRequest _ -> context.blockingExecutor().execute(task);
            case AppendEntriesRequest append -> {
                // A leader sends entries before it has stored them, so only its term is known.
                admission.getEvidence().recordPeerPromise(fromNodeId, append.getTerm(), 0);
                if (queuedAppendCount.get() > 0 || !node.runIfRequestExtendsLog(append, task)) {
                    queuedAppendCount.incrementAndGet();
                    replicaExecutor.execute(() -> {
                        task.run();
                        queuedAppendCount.decrementAndGet();
                    });
                }
            }
            default -> replicaExecutor.execute(task);
        }
    }

    private void processRequest(Message request, Consumer<Message> respond) {
        try {
            Message response = callNode(request, new RpcRequestClosure(null) {
                @Override
                public void sendResponse(Message message) {
                    respond.accept(message);
                }
            });
            if (response != null) {
                respond.accept(response);
            }
        } catch (RuntimeException e) {
            LOG.warn(
                    "groupId={} failed to handle {}",
                    node.getGroupId(),
                    request.getClass().getSimpleName(),
                    e);
            respond.accept(RaftRpc.createError(RaftError.EINTERNAL, e.toString()));
        }
    }

    /** Returns null if the node responds through {@code closure}. */
    private @Nullable Message callNode(Message request, RpcRequestClosure closure) {
        return switch (request) {
            case AppendEntriesRequest append -> node.handleAppendEntriesRequest(append, closure);
            case RequestVoteRequest vote
            when !admission.canSupportCandidate(RaftNode.getCandidatePosition(vote)) -> VOTE_REFUSAL;
            case RequestVoteRequest vote ->
                vote.getPreVote() ? node.handlePreVoteRequest(vote) : node.handleRequestVoteRequest(vote);
            case TimeoutNowRequest timeoutNow ->
                admission.canSupportCandidate(node.readState().lastLogPosition())
                        ? node.handleTimeoutNowRequest(timeoutNow, closure)
                        : RECOVERING;
            case InstallSnapshotRequest install -> node.handleInstallSnapshot(install, closure);
            case GetFileRequest getFile -> readSnapshotChunk(getFile, closure);
            case ReadIndexRequest readIndex -> {
                node.handleReadIndexRequest(readIndex, new RpcResponseClosureAdapter<>() {
                    @Override
                    public void run(Status status) {
                        closure.sendResponse(
                                status.isOk()
                                        ? getResponse()
                                        : RaftRpc.createError(RaftError.EPERM, status.toString()));
                    }
                });
                yield null;
            }
            default ->
                RaftRpc.createError(
                        RaftError.EINVAL, "not a request: " + request.getClass().getSimpleName());
        };
    }

    /** The receiver would take this node's corrupt file or I/O error for a failure of its own disk, and stop. */
    private Message readSnapshotChunk(GetFileRequest request, RpcRequestClosure closure) {
        String fileName = request.getFilename();
        try (SnapshotReader snapshot = request.getOffset() == 0 ? node.openLatestSnapshot() : null) {
            if (snapshot != null && snapshot.listFiles().contains(fileName)) {
                SnapshotFiles.verifyFile(snapshot, fileName);
            }
        } catch (IOException e) {
            context.onFatalError().accept("groupId=" + node.getGroupId() + " cannot send its snapshot", e);
            return RaftRpc.createError(RaftError.ENOENT, e.toString());
        }
        Message response = FileService.getInstance().handleGetFile(request, closure);
        return response instanceof ErrorResponse error
                ? RaftRpc.createError(RaftError.ENOENT, error.getErrorMsg())
                : response;
    }
}
