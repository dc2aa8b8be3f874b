package io.fairbuzz.server.replication.raft;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.closure.ReadIndexClosure;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Runs one ReadIndex round at a time. Reads that arrive during a round share the next one, because the running round
 * may have read the commit index before they began. Thread-safe.
 */
public final class ReadConfirmer {
    private static final byte[] EMPTY_CONTEXT = {};

    private final RaftNode node;
    private final Duration timeout;
    private boolean roundRunning;
    private @Nullable StatusFuture nextRound;

    public ReadConfirmer(RaftNode node, Duration timeout) {
        this.node = node;
        this.timeout = timeout;
    }

    public CompletableFuture<Void> confirmRead() {
        StatusFuture round;
        boolean wasRunning;
        synchronized (this) {
            if (nextRound == null) {
                nextRound = new StatusFuture(node.getGroupId(), "confirm a read");
            }
            round = nextRound;
            wasRunning = roundRunning;
            roundRunning = true;
        }
        if (!wasRunning) {
            startNextRound();
        }
        return round.copy();
    }

    private void startNextRound() {
        StatusFuture round;
        synchronized (this) {
            round = nextRound;
            nextRound = null;
            roundRunning = round != null;
        }
        if (round != null) {
            round.failAfter(timeout);
            round.whenComplete((_, _) -> startNextRound());
            requestReadIndex(round);
        }
    }

    private void requestReadIndex(StatusFuture round) {
        try {
            node.readIndex(EMPTY_CONTEXT, new ReadIndexClosure(-1) {
                @Override
                public void run(Status status, long index, byte[] requestContext) {
                    round.run(status);
                }
            });
        } catch (IllegalStateException e) {
            round.fail("the replica is closed");
        }
    }
}
