package io.fairbuzz.server.shard;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.archive.KeyValueStore;
import io.fairbuzz.core.primary.ShardReplica;
import io.fairbuzz.server.storage.RocksStore;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Saves a replica's snapshot. The shard's thread only captures the state; another thread encodes and writes it. */
final class ShardSnapshots {
    private static final int WRITES_PER_STEP = 128;

    private ShardSnapshots() {}

    /** Completes once the database also holds every write that was deferred meanwhile, on which {@link RoomEraser} relies. */
    static CompletableFuture<Void> saveSnapshot(
            int shard, Supplier<ShardReplica> replica, RocksStore store, Executor shardThread, Path directory) {
        CompletableFuture<Void> saved = CompletableFuture.supplyAsync(
                        () -> {
                            store.freezeDatabase();
                            return replica.get().captureSnapshot();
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

    /** For the shard's thread. Opens a view of all that the applied records have stored, and completes it on {@code executor}. */
    static CompletableFuture<RocksStore.View> openView(Archive archive, RocksStore store, Executor executor) {
        // In this order, because a snapshot's thread forgets a writer only after it has stored its pages.
        Consumer<KeyValueStore> finishWrites = archive.captureUnfinishedWrites();
        RocksStore.View view = store.openView();
        return CompletableFuture.runAsync(() -> finishWrites.accept(view), executor)
                .thenApply(_ -> view);
    }

    private static CompletableFuture<Boolean> unfreezeInSteps(RocksStore store, Executor shardThread) {
        return CompletableFuture.supplyAsync(() -> store.unfreezeDatabase(WRITES_PER_STEP), shardThread)
                .thenCompose(complete ->
                        complete ? CompletableFuture.completedFuture(true) : unfreezeInSteps(store, shardThread));
    }
}
