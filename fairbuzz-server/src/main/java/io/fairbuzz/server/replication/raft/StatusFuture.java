package io.fairbuzz.server.replication.raft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Status;
import io.fairbuzz.server.replication.ReplicationException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** A future that the library completes through its callback interface. */
public final class StatusFuture extends CompletableFuture<Void> implements Closure {
    private final String groupId;
    private final String operation;

    public StatusFuture(String groupId, String operation) {
        this.groupId = groupId;
        this.operation = operation;
    }

    @Override
    public void run(Status status) {
        if (status.isOk()) {
            complete(null);
        } else {
            fail(status.toString());
        }
    }

    public void fail(String reason) {
        completeExceptionally(new ReplicationException("groupId=" + groupId + " cannot " + operation + ": " + reason));
    }

    public void failAfter(Duration timeout) {
        Future<?> timeoutTask = RaftTimers.SCHEDULER.schedule(
                () -> fail("timed out after " + timeout.toMillis() + " ms"), timeout.toMillis(), TimeUnit.MILLISECONDS);
        whenComplete((_, _) -> timeoutTask.cancel(false));
    }
}
