package io.fairbuzz.server.replication;

import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One term in which this replica leads. After the first entry that it drops, it accepts no other. Thread-safe. */
final class Leadership {
    private static final Logger LOG = LoggerFactory.getLogger(Leadership.class);

    private final RaftNode node;
    private final long term;
    private final Executor replicaExecutor;
    private final AtomicBoolean open = new AtomicBoolean(true);

    Leadership(RaftNode node, long term, Executor replicaExecutor) {
        this.node = node;
        this.term = term;
        this.replicaExecutor = replicaExecutor;
    }

    long getTerm() {
        return term;
    }

    void appendEntry(byte[] data) {
        if (open.get() && !node.appendEntry(term, data) && open.getAndSet(false)) {
            stepDown("too many entries are waiting for a quorum or for the disk");
        }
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
