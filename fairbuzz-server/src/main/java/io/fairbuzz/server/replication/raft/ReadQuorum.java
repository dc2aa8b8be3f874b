package io.fairbuzz.server.replication.raft;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.entity.Ballot;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcResponseClosure;
import com.alipay.sofa.jraft.rpc.RpcResponseClosureAdapter;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/**
 * Confirms a leader's commit index with a majority of both member sets. SOFAJRaft 1.4.1 ignores the outgoing set, counts
 * a leader that is no member, and can count one follower's response for another.
 */
final class ReadQuorum {
    private final Ballot ballot = new Ballot();
    private final CompletableFuture<Boolean> confirmed = new CompletableFuture<>();
    private int pendingResponseCount;

    private ReadQuorum(ConfigurationEntry members) {
        ballot.init(members.getConf(), members.isStable() ? null : members.getOldConf());
        pendingResponseCount = members.listPeers().size();
    }

    /** Requires the node's lock. Completes with whether a quorum still follows {@code leader}. */
    static CompletableFuture<Boolean> confirmLeader(
            PeerId leader,
            ConfigurationEntry members,
            BiConsumer<PeerId, RpcResponseClosure<AppendEntriesResponse>> sendHeartbeat) {
        ReadQuorum quorum = new ReadQuorum(members);
        for (PeerId peer : members.listPeers()) {
            if (peer.equals(leader)) {
                quorum.recordResponse(peer, true);
                continue;
            }
            sendHeartbeat.accept(peer, new RpcResponseClosureAdapter<>() {
                @Override
                public void run(Status status) {
                    quorum.recordResponse(peer, status.isOk() && getResponse().getSuccess());
                }
            });
        }
        return quorum.confirmed;
    }

    private void recordResponse(PeerId peer, boolean accepted) {
        boolean granted;
        boolean exhausted;
        synchronized (this) {
            if (accepted) {
                ballot.grant(peer);
            }
            granted = ballot.isGranted();
            exhausted = --pendingResponseCount == 0;
        }
        if (granted || exhausted) {
            confirmed.complete(granted);
        }
    }
}
