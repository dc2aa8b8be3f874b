package io.fairbuzz.server.replication;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.entity.Task;
import java.nio.ByteBuffer;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One term in which this replica leads. Thread-safe.
 *
 * <p>The library drops entries when a queue is full or a transfer is under way, and may then accept later ones in the
 * same term. This class refuses entries before that can happen, and accepts none after the first refusal.
 */
final class Leadership implements Closure {
    private static final Logger LOG = LoggerFactory.getLogger(Leadership.class);

    private final RaftNode node;
    private final long term;
    private final Executor replicaExecutor;
    private final AtomicInteger pendingEntryCount = new AtomicInteger();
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
        int pendingCount = pendingEntryCount.incrementAndGet();
        if (pendingCount > ReplicatedLog.MAX_PENDING_ENTRIES
                || !node.hasLogCapacity(2 * ReplicatedLog.MAX_PENDING_ENTRIES)) {
            stepDownIfOpen("its queues are full, pendingEntryCount=" + pendingCount);
        }
        if (!open.get()) {
            pendingEntryCount.decrementAndGet();
            return;
        }
        try {
            node.apply(new Task(ByteBuffer.wrap(data), this, term));
        } catch (RuntimeException e) {
            stepDownIfOpen(e.toString());
        }
    }

    /** Called once for each entry, when it has been applied or dropped. */
    @Override
    public void run(Status status) {
        pendingEntryCount.decrementAndGet();
        if (!status.isOk()) {
            stepDownIfOpen(status.toString());
        }
    }

    void refuseFurtherEntries() {
        open.set(false);
    }

    boolean hasPendingEntries() {
        return pendingEntryCount.get() > 0;
    }

    void stepDown(String reason) {
        LOG.warn("groupId={} ends its leadership of term={}: {}", node.getGroupId(), term, reason);
        replicaExecutor.execute(() -> node.endLeadership(term, reason));
    }

    private void stepDownIfOpen(String reason) {
        if (open.getAndSet(false)) {
            stepDown(reason);
        }
    }
}
