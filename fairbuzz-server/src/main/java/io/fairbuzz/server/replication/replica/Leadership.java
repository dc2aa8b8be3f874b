package io.fairbuzz.server.replication.replica;

import io.fairbuzz.server.replication.raft.RaftNode;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One term in which this replica leads. After the first entry that it drops, it accepts no other. Thread-safe. */
final class Leadership {
    private static final Logger LOG = LoggerFactory.getLogger(Leadership.class);

    private final RaftNode node;
    private final long term;
    private final Executor replicaExecutor;
    private final AtomicBoolean open = new AtomicBoolean(true);

    /** The entries that wait in {@link #replicaExecutor} for the node's lock. */
    private final AtomicInteger queuedEntryCount = new AtomicInteger();

    Leadership(RaftNode node, long term, Executor replicaExecutor) {
        this.node = node;
        this.term = term;
        this.replicaExecutor = replicaExecutor;
    }

    long getTerm() {
        return term;
    }

    /** Does not block, and keeps the order of successive calls. */
    void appendEntry(byte[] data) {
        if (queuedEntryCount.get() == 0 && tryAppendEntry(data)) {
            return;
        }
        queuedEntryCount.incrementAndGet();
        replicaExecutor.execute(() -> {
            while (!tryAppendEntry(data)) {}
            queuedEntryCount.decrementAndGet();
        });
    }

    /** Returns false if the node's lock is held. */
    private boolean tryAppendEntry(byte[] data) {
        RaftNode.AppendResult result = open.get() ? node.tryAppendEntry(term, data) : RaftNode.AppendResult.REFUSED;
        if (result == RaftNode.AppendResult.REFUSED && open.getAndSet(false)) {
            stepDown("too many entries are waiting for a quorum or for the disk");
        }
        return result != RaftNode.AppendResult.LOCKED;
    }

    void refuseFurtherEntries() {
        open.set(false);
    }

    void stepDown(String reason) {
        replicaExecutor.execute(() -> {
            if (node.endLeadership(term, reason)) {
                LOG.warn("groupId={} ended its leadership of term={}: {}", node.getGroupId(), term, reason);
            }
        });
    }
}
