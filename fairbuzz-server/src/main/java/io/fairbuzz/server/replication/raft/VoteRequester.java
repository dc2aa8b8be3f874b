package io.fairbuzz.server.replication.raft;

import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.util.Utils;
import com.google.protobuf.Message;
import io.fairbuzz.server.replication.ReplicationOptions;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Sends a candidate's vote requests, with timeouts that fit the voters' disks. Callbacks run on the replica's thread. */
final class VoteRequester {
    interface Transmitter {
        CompletableFuture<Message> transmitRequest(String nodeId, Message request, Duration timeout);
    }

    private static final int MAX_TIMEOUT_DOUBLINGS = 3;

    private final RaftNode node;
    private final ReplicationOptions options;
    private final Transmitter transmitter;
    private final Executor replicaExecutor;
    private final SupportExpiry voteExpiry;
    private final Map<String, Long> preVoteTermsByNode = new ConcurrentHashMap<>();

    /** Counts only requests to members that granted the pre-vote, because any other may be down. */
    private final AtomicInteger awaitedVoteCount = new AtomicInteger();

    private final AtomicInteger consecutiveTimeoutCount = new AtomicInteger();

    VoteRequester(RaftNode node, ReplicationOptions options, Transmitter transmitter, Executor replicaExecutor) {
        this.node = node;
        this.options = options;
        this.transmitter = transmitter;
        this.replicaExecutor = replicaExecutor;
        voteExpiry = new SupportExpiry(options.getVoteLifetimeMillis());
    }

    boolean isAwaitingVote() {
        return awaitedVoteCount.get() > 0;
    }

    void requestPreVote(String nodeId, RequestVoteRequest request, InvokeCallback callback) {
        transmitter
                .transmitRequest(nodeId, request, Duration.ofMillis(options.getVoteLifetimeMillis()))
                .whenCompleteAsync(
                        (response, error) -> {
                            if (isGranted(response)) {
                                preVoteTermsByNode.put(nodeId, request.getTerm());
                            }
                            callback.complete(response, error);
                        },
                        replicaExecutor);
    }

    void requestVote(String nodeId, RequestVoteRequest request, InvokeCallback callback) {
        requestVote(nodeId, request, callback, true);
    }

    private void requestVote(String nodeId, RequestVoteRequest request, InvokeCallback callback, boolean renewable) {
        boolean awaited = preVoteTermsByNode.getOrDefault(nodeId, 0L) == request.getTerm();
        long timeoutMillis = ((long) options.getVoteLifetimeMillis()
                        << Math.min(consecutiveTimeoutCount.get(), MAX_TIMEOUT_DOUBLINGS))
                + 2 * node.getLastVoteWriteMillis();
        long sentAt = Utils.monotonicMs();
        if (awaited) {
            awaitedVoteCount.incrementAndGet();
        }
        transmitter
                .transmitRequest(nodeId, request, Duration.ofMillis(timeoutMillis))
                .whenCompleteAsync(
                        (response, error) -> {
                            long now = Utils.monotonicMs();
                            try {
                                if (!isGranted(response) || !node.hasMoreThanThreeMembers()) {
                                    callback.complete(response, error);
                                } else if (renewable && now - sentAt > options.electionTimeoutMillis()) {
                                    // The voter repeats its stored vote without a write, which renews the vote's
                                    // lifetime.
                                    requestVote(nodeId, request, callback, false);
                                } else {
                                    callback.complete(
                                            voteExpiry.admitVote(nodeId, request.getTerm(), sentAt, now)
                                                    ? response
                                                    : RaftRequestHandler.VOTE_REFUSAL,
                                            null);
                                }
                            } finally {
                                if (awaited) {
                                    consecutiveTimeoutCount.updateAndGet(
                                            count -> now - sentAt >= timeoutMillis ? count + 1 : 0);
                                    awaitedVoteCount.decrementAndGet();
                                }
                            }
                        },
                        replicaExecutor);
    }

    private static boolean isGranted(@Nullable Message response) {
        return response instanceof RequestVoteResponse vote && vote.getGranted();
    }
}
