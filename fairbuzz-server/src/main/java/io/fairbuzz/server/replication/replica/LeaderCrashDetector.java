package io.fairbuzz.server.replication.replica;

import io.fairbuzz.server.replication.raft.RaftNode;
import io.fairbuzz.server.replication.recovery.RaftControl;
import io.fairbuzz.server.replication.recovery.RecoveryMessages;
import io.fairbuzz.server.transport.NodeTransport;
import io.fairbuzz.server.transport.TransportException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Skips the election timeout when the leader's process is known to be gone: its connection broke, and its address then
 * refused a new one. A paused process does neither, because its kernel still answers. Thread-safe.
 */
final class LeaderCrashDetector {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderCrashDetector.class);

    private final RaftNode node;
    private final NodeTransport transport;
    private final Executor replicaExecutor;
    private final AtomicBoolean probing = new AtomicBoolean();

    /** Accessed on the replica's thread. A firewall that rejects one direction must not expire a leader repeatedly. */
    private long lastExpiredTerm;

    LeaderCrashDetector(RaftNode node, NodeTransport transport, Executor replicaExecutor) {
        this.node = node;
        this.transport = transport;
        this.replicaExecutor = replicaExecutor;
    }

    void handleLeaderDisconnect(String leader) {
        if (probing.compareAndSet(false, true)) {
            replicaExecutor.execute(() -> probeLeader(leader));
        }
    }

    private void probeLeader(String leader) {
        RecoveryMessages.requestReport(transport, leader, node.getGroupId())
                .whenCompleteAsync(
                        (_, error) -> {
                            probing.set(false);
                            if (error != null && error.getCause() instanceof TransportException failure) {
                                handleProbeFailure(leader, failure.getReason());
                            }
                        },
                        replicaExecutor);
    }

    private void handleProbeFailure(String leader, TransportException.Reason reason) {
        RaftControl.RaftState state = node.readState();
        if (!leader.equals(state.leader()) || state.term() == lastExpiredTerm) {
            return;
        }
        if (reason == TransportException.Reason.CONNECTION_REFUSED) {
            lastExpiredTerm = state.term();
            node.expireLeader();
            LOG.info("groupId={} lost its leader: nodeId={} refuses connections", node.getGroupId(), leader);
        } else if (reason == TransportException.Reason.DISCONNECTED) {
            // The probe used a connection whose reset had not been read yet.
            handleLeaderDisconnect(leader);
        }
    }
}
