package io.fairbuzz.server.shard;

import io.fairbuzz.core.log.ShardState;
import io.fairbuzz.server.storage.RocksStore;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Saves a replica's snapshot. The shard's thread only captures the state; another thread encodes and writes it. */
final class ShardSnapshots {
    private static final int WRITES_PER_STEP = 128;

    private ShardSnapshots() {}

    /** Completes once the database also holds every write that was deferred meanwhile, on which {@link RoomEraser} relies. */
    static CompletableFuture<Void> saveSnapshot(
            int shard, Supplier<ShardState> state, RocksStore store, Executor shardThread, Path directory) {
        CompletableFuture<Void> saved = CompletableFuture.supplyAsync(
                        () -> {
                            store.freezeDatabase();
                            return state.get().captureSnapshot();
                        },
                        shardThread)
                .thenAcceptAsync(
                        snapshot -> {
                            snapshot.completeStore(store::putFrozenValue);
                            store.saveCheckpoint(directory);
                        },
                        Thread.ofPlatform().name("snapshot-" + shard).daemon()::start);
        return saved.exceptionally(_ -> null)
                .thenCompose(_ -> unfreezeInSteps(store, shardThread))
                .thenComposeAsync(_ -> saved, shardThread);
    }

    private static CompletableFuture<Boolean> unfreezeInSteps(RocksStore store, Executor shardThread) {
        return CompletableFuture.supplyAsync(() -> store.unfreezeDatabase(WRITES_PER_STEP), shardThread)
                .thenCompose(complete ->
                        complete ? CompletableFuture.completedFuture(true) : unfreezeInSteps(store, shardThread));
    }
}
