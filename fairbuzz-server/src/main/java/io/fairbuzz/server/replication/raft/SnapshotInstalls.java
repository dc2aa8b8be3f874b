package io.fairbuzz.server.replication.raft;

import com.google.protobuf.Message;
import io.fairbuzz.server.replication.ReplicationException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/**
 * Tracks one replica's InstallSnapshot requests. Each pins a snapshot and the log after it for as long as the copy takes,
 * so it starts and lasts only while its follower is active. Thread-safe.
 */
final class SnapshotInstalls {
    private final long idleTimeoutNanos;
    private final AtomicInteger pendingCount = new AtomicInteger();
    private final Map<String, Long> activityNanosByFollower = new ConcurrentHashMap<>();

    SnapshotInstalls(long idleTimeoutMillis) {
        idleTimeoutNanos = TimeUnit.MILLISECONDS.toNanos(idleTimeoutMillis);
    }

    boolean hasPendingRequest() {
        return pendingCount.get() > 0;
    }

    /** Call when {@code followerId} answers a heartbeat or requests a chunk. */
    void recordActivity(String followerId) {
        activityNanosByFollower.put(followerId, System.nanoTime());
    }

    /** Returns the response to {@code transmit}, or fails once {@code followerId} is idle, if possible without calling it. */
    CompletableFuture<Message> sendRequest(String followerId, Supplier<CompletableFuture<Message>> transmit) {
        CompletableFuture<Message> response = new CompletableFuture<>();
        failWhenIdle(followerId, response);
        if (response.isDone()) {
            return response;
        }
        pendingCount.incrementAndGet();
        transmit.get().whenComplete((message, error) -> {
            if (error == null) {
                response.complete(message);
            } else {
                response.completeExceptionally(error);
            }
        });
        return response.whenComplete((_, _) -> pendingCount.decrementAndGet());
    }

    private void failWhenIdle(String followerId, CompletableFuture<Message> response) {
        Long activityNanos = activityNanosByFollower.get(followerId);
        long remainingNanos = activityNanos == null ? 0 : activityNanos + idleTimeoutNanos - System.nanoTime();
        if (remainingNanos <= 0) {
            response.completeExceptionally(new ReplicationException(
                    "followerId=" + followerId + " answers no heartbeat and requests no chunk"));
        } else if (!response.isDone()) {
            RaftTimers.SCHEDULER.schedule(
                    () -> failWhenIdle(followerId, response), remainingNanos, TimeUnit.NANOSECONDS);
        }
    }
}
