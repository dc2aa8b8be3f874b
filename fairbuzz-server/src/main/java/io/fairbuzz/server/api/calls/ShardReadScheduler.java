package io.fairbuzz.server.api.calls;

import io.fairbuzz.server.api.http.BulkScheduler;
import io.fairbuzz.server.api.http.Cancellation;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Shares a {@link BulkScheduler} among shards, so that one which does not answer cannot occupy it. Reads wait in a
 * queue of their own shard. One that is unanswered after {@link #MAX_SHARED_SLOT_MILLIS} keeps its slot there, but frees
 * the shared one. Thread-safe.
 */
final class ShardReadScheduler {
    private static final long MAX_SHARED_SLOT_MILLIS = 100;

    private final BulkScheduler sharedScheduler;
    private final Map<Integer, BulkScheduler> schedulersByShard = new ConcurrentHashMap<>();

    ShardReadScheduler(BulkScheduler sharedScheduler) {
        this.sharedScheduler = sharedScheduler;
    }

    <T> CompletableFuture<T> submitRead(
            int shard,
            String key,
            long allocatedBytes,
            Supplier<CompletableFuture<T>> read,
            Cancellation cancellation) {
        Supplier<CompletableFuture<T>> sharedRead = () -> cancellation
                .registerFuture(
                        sharedScheduler.submitOperation(key, allocatedBytes, () -> awaitSlotRelease(read.get())))
                .thenCompose(Function.identity());
        return cancellation.registerFuture(schedulersByShard
                .computeIfAbsent(shard, _ -> sharedScheduler.createUnpacedCopy())
                .submitOperation(key, 0, sharedRead));
    }

    private static <T> CompletableFuture<CompletableFuture<T>> awaitSlotRelease(CompletableFuture<T> reply) {
        return reply.handle((_, _) -> reply).completeOnTimeout(reply, MAX_SHARED_SLOT_MILLIS, TimeUnit.MILLISECONDS);
    }
}
