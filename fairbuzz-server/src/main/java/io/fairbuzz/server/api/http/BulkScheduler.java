package io.fairbuzz.server.api.http;

import io.fairbuzz.server.memory.RatePacer;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Starts few bulk operations at a time, so that no queue that they share with a round (store reads, node connections,
 * workers) holds more than a few of them, and paces their allocation.
 * Waiting operations are served round-robin by key. Thread-safe.
 */
public final class BulkScheduler {
    private final int maxRunningCount;
    private final int maxWaitingCount;
    private final Executor workers;
    private final RatePacer allocationPacer;
    private final SequencedMap<String, Queue<Runnable>> waitingByKey = new LinkedHashMap<>();
    private int waitingCount;
    private int runningCount;

    /** {@code workers} must start tasks in order, and reject none while the node runs. */
    public BulkScheduler(Executor workers, int maxRunningCount, int maxWaitingCount, long allocationBytesPerSecond) {
        this.maxRunningCount = maxRunningCount;
        this.maxWaitingCount = maxWaitingCount;
        this.allocationPacer = new RatePacer(allocationBytesPerSecond);
        this.workers = workers;
    }

    /** Returns an empty scheduler with the same counts and no limit on allocation. */
    public BulkScheduler createUnpacedCopy() {
        return new BulkScheduler(workers, maxRunningCount, maxWaitingCount, Long.MAX_VALUE);
    }

    /**
     * An operation counts as running until the worker tasks that its result triggers have started. Cancelling the result
     * skips an operation that still waits.
     */
    public <T> CompletableFuture<T> submitOperation(
            String key, long allocatedBytes, Supplier<CompletableFuture<T>> operation) {
        CompletableFuture<T> result = new CompletableFuture<>();
        synchronized (this) {
            if (waitingCount == maxWaitingCount) {
                return CompletableFuture.failedFuture(new ApiException(
                        ErrorCode.OVERLOADED, "this node already has " + maxWaitingCount + " such requests queued"));
            }
            waitingCount++;
            waitingByKey
                    .computeIfAbsent(key, _ -> new ArrayDeque<>())
                    .add(() -> runOperation(allocatedBytes, operation, result));
            if (runningCount < maxRunningCount) {
                runningCount++;
                workers.execute(this::startNextOperation);
            }
        }
        return result;
    }

    private <T> void runOperation(
            long allocatedBytes, Supplier<CompletableFuture<T>> operation, CompletableFuture<T> result) {
        long delayNanos = result.isDone() ? 0 : allocationPacer.reserveBytes(allocatedBytes, System.nanoTime());
        Executor executor = delayNanos == 0
                ? Runnable::run
                : CompletableFuture.delayedExecutor(delayNanos, TimeUnit.NANOSECONDS, workers);
        CompletableFuture.completedFuture(operation)
                .thenComposeAsync(_ -> result.isDone() ? result : operation.get(), executor)
                .whenComplete((value, failure) -> {
                    if (failure == null) {
                        result.complete(value);
                    } else {
                        result.completeExceptionally(failure);
                    }
                    workers.execute(this::startNextOperation);
                });
    }

    private void startNextOperation() {
        Runnable operation;
        synchronized (this) {
            Map.Entry<String, Queue<Runnable>> next = waitingByKey.pollFirstEntry();
            if (next == null) {
                runningCount--;
                return;
            }
            waitingCount--;
            operation = next.getValue().remove();
            if (!next.getValue().isEmpty()) {
                waitingByKey.put(next.getKey(), next.getValue());
            }
        }
        operation.run();
    }
}
