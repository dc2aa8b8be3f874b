package io.fairbuzz.server.api;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Starts few bulk operations at a time, so that no queue that they share with a round (store reads, node connections,
 * workers) holds more than a few of them. Waiting operations are served round-robin by key. Thread-safe.
 */
final class BulkScheduler {
    static final int MAX_RUNNING_COUNT = 3;
    static final int MAX_WAITING_COUNT = 2_000;

    private final Executor workers;
    private final SequencedMap<String, Queue<Runnable>> waitingByKey = new LinkedHashMap<>();
    private int waitingCount;
    private int runningCount;

    /** {@code workers} must start tasks in order, and reject none while the node runs. */
    BulkScheduler(Executor workers) {
        this.workers = workers;
    }

    /**
     * An operation counts as running until the worker tasks that its result triggers have started. Cancelling the result
     * skips an operation that still waits.
     */
    <T> CompletableFuture<T> submitOperation(String key, Supplier<CompletableFuture<T>> operation) {
        CompletableFuture<T> result = new CompletableFuture<>();
        synchronized (this) {
            if (waitingCount == MAX_WAITING_COUNT) {
                return CompletableFuture.failedFuture(new ApiException(
                        ErrorCode.OVERLOADED, "this node already has " + MAX_WAITING_COUNT + " large requests queued"));
            }
            waitingCount++;
            waitingByKey.computeIfAbsent(key, _ -> new ArrayDeque<>()).add(() -> runOperation(operation, result));
            if (runningCount < MAX_RUNNING_COUNT) {
                runningCount++;
                workers.execute(this::startNextOperation);
            }
        }
        return result;
    }

    private <T> void runOperation(Supplier<CompletableFuture<T>> operation, CompletableFuture<T> result) {
        CompletableFuture.completedFuture(operation)
                .thenCompose(_ -> result.isDone() ? result : operation.get())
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
