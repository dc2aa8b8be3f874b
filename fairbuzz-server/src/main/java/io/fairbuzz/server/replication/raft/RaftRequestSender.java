package io.fairbuzz.server.replication.raft;

import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.util.Utils;
import com.google.protobuf.Message;
import io.fairbuzz.server.replication.ReplicationException;
import io.fairbuzz.server.replication.recovery.ReplicaAdmission;
import io.fairbuzz.server.transport.MessageType;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Sends one replica's Raft requests through the node transport. Thread-safe, and never calls back inline. */
public final class RaftRequestSender {
    private final RaftNode node;
    private final ReplicationContext context;
    private final ReplicaRecovery recovery;
    private final ReplicaAdmission admission;
    private final Executor replicaExecutor;
    private final VoteRequester voteRequester;
    private final SupportExpiry acknowledgementExpiry;
    private final SnapshotInstalls snapshotInstalls;

    /** When each follower last confirmed the term of an append request. */
    private final Map<String, AtomicLong> responseNanosByFollower = new ConcurrentHashMap<>();

    public RaftRequestSender(
            RaftNode node, ReplicationContext context, ReplicaRecovery recovery, Executor replicaExecutor) {
        this.node = node;
        this.context = context;
        this.recovery = recovery;
        admission = recovery.getAdmission();
        this.replicaExecutor = replicaExecutor;
        voteRequester = new VoteRequester(
                node,
                context.options(),
                (nodeId, request, timeout) -> transmitRequest(nodeId, MessageType.RAFT, request, timeout),
                replicaExecutor);
        acknowledgementExpiry = new SupportExpiry(context.options().getVoteLifetimeMillis());
        snapshotInstalls = new SnapshotInstalls(context.options().getCopyIdleTimeoutMillis());
    }

    boolean isAwaitingVote() {
        return voteRequester.isAwaitingVote();
    }

    /** Whether a follower is copying this replica's snapshot, and will need the entries after it. */
    public boolean isInstallingSnapshot() {
        return snapshotInstalls.hasPendingRequest();
    }

    public void recordChunkRequest(String followerId) {
        snapshotInstalls.recordActivity(followerId);
    }

    public int countResponsiveFollowers() {
        long sinceNanos = System.nanoTime()
                - TimeUnit.MILLISECONDS.toNanos(context.options().getStepDownTimeoutMillis());
        int followerCount = 0;
        for (AtomicLong responseNanos : responseNanosByFollower.values()) {
            followerCount += responseNanos.get() - sinceNanos >= 0 ? 1 : 0;
        }
        return followerCount;
    }

    void sendRequest(String nodeId, Message request, long timeoutMillis, InvokeCallback callback) {
        // The library's timeouts for votes and heartbeats are too short for a slow disk or network.
        Duration timeout =
                Duration.ofMillis(Math.max(timeoutMillis, context.options().getVoteLifetimeMillis()));
        switch (request) {
            case RequestVoteRequest vote
            when !admission.canSupportCandidate(RaftNode.getCandidatePosition(vote))
                    || (vote.getPreVote() && node.isCandidacyDelayed()) ->
                replicaExecutor.execute(() -> callback.complete(RaftRequestHandler.VOTE_REFUSAL, null));
            case RequestVoteRequest vote when vote.getPreVote() -> voteRequester.requestPreVote(nodeId, vote, callback);
            case RequestVoteRequest vote -> voteRequester.requestVote(nodeId, vote, callback);
            case GetFileRequest _ ->
                context.downloadThrottle()
                        .scheduleChunk(() -> transmitRequest(nodeId, MessageType.RAFT_SNAPSHOT, request, timeout)
                                .whenCompleteAsync(callback::complete, context.blockingExecutor()));
            case InstallSnapshotRequest _ ->
                snapshotInstalls
                        .sendRequest(nodeId, () -> transmitRequest(nodeId, MessageType.RAFT, request, timeout))
                        .whenCompleteAsync(
                                (response, error) -> deliverToReplicator(nodeId, callback, response, error),
                                replicaExecutor);
            case AppendEntriesRequest append -> sendAppendRequest(nodeId, append, timeout, callback);
            default ->
                transmitRequest(nodeId, MessageType.RAFT, request, timeout)
                        .whenCompleteAsync(callback::complete, replicaExecutor);
        }
    }

    /** Handles a current follower's acceptance on the transport thread. Any other outcome may need the node's lock or the disk. */
    private void sendAppendRequest(
            String nodeId, AppendEntriesRequest request, Duration timeout, InvokeCallback callback) {
        long sentAt = Utils.monotonicMs();
        AtomicBoolean returned = new AtomicBoolean();
        transmitRequest(nodeId, MessageType.RAFT, request, timeout).whenComplete((response, error) -> {
            if (response instanceof AppendEntriesResponse reply
                    && reply.getSuccess()
                    && !admitAcknowledgement(nodeId, request, sentAt)) {
                replicaExecutor.execute(() -> {
                    String reason = "a follower has been silent since it acknowledged an uncommitted entry";
                    node.endLeadership(request.getTerm(), reason);
                    deliverToReplicator(nodeId, callback, null, new ReplicationException(reason));
                });
                return;
            }
            if (response instanceof AppendEntriesResponse reply && reply.getTerm() == request.getTerm()) {
                responseNanosByFollower
                        .computeIfAbsent(nodeId, _ -> new AtomicLong())
                        .set(System.nanoTime());
                snapshotInstalls.recordActivity(nodeId);
                admission
                        .getEvidence()
                        .recordPeerPromise(nodeId, reply.getTerm(), reply.getSuccess() ? getLastIndex(request) : 0);
            }
            if (returned.get()
                    && response instanceof AppendEntriesResponse accepted
                    && accepted.getSuccess()
                    && accepted.getTerm() == request.getTerm()
                    && node.isNearLogEnd(request)) {
                callback.complete(response, error);
            } else {
                replicaExecutor.execute(() -> deliverToReplicator(nodeId, callback, response, error));
            }
        });
        returned.set(true);
    }

    private boolean admitAcknowledgement(String nodeId, AppendEntriesRequest request, long sentAt) {
        return !node.hasMoreThanThreeMembers()
                || acknowledgementExpiry.admitResponse(
                        nodeId,
                        request.getTerm(),
                        getLastIndex(request),
                        node.getCommitIndex(),
                        sentAt,
                        Utils.monotonicMs());
    }

    /** Returns 0 for a heartbeat, whose response acknowledges no entry. */
    private static long getLastIndex(AppendEntriesRequest request) {
        return request.getEntriesCount() == 0 ? 0 : request.getPrevLogIndex() + request.getEntriesCount();
    }

    private void deliverToReplicator(
            String nodeId, InvokeCallback callback, @Nullable Message response, @Nullable Throwable error) {
        callback.complete(response, error);
        StalledReplicators.restartIfStalled(node, nodeId);
    }

    private CompletableFuture<Message> transmitRequest(
            String nodeId, MessageType type, Message request, Duration timeout) {
        return context.transport()
                .request(nodeId, type, new RaftRpc(node.getGroupId(), request).encode(), timeout)
                .thenApply(payload -> {
                    Message response = RaftRpc.decode(payload).message();
                    if (!recovery.admitMessage(nodeId, response)) {
                        throw new ReplicationException(
                                "nodeId=" + nodeId + " has a history reset that this replica lacks");
                    }
                    return response;
                });
    }
}
