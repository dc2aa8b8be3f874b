package io.fairbuzz.server.shard;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.archive.StoreDigest;
import io.fairbuzz.server.storage.RocksStore;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** Digests one run of a replica's stored values at each checkpoint entry, off the shard's thread. The runs cycle through the store. */
final class StoreDigester {
    private static final Executor DIGEST_THREAD = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("store-digest").daemon().factory());

    /** Followers maintain it too, so that a new leader continues the cycle. */
    private volatile byte[] nextAfterKey = new byte[0];

    /** That of the next checkpoint in the present cycle. */
    private final AtomicInteger checkpointIndex = new AtomicInteger();

    byte[] createNextRange(int protocolVersion) {
        return StoreDigest.createRange(nextAfterKey, checkpointIndex.get(), protocolVersion);
    }

    /**
     * For the shard's thread, which only opens a view of the store. The rest starts after {@code delayMicros}.
     */
    CompletableFuture<Long> computeDigest(Archive archive, RocksStore store, byte[] range, long delayMicros) {
        Executor executor = delayMicros == 0
                ? DIGEST_THREAD
                : CompletableFuture.delayedExecutor(delayMicros, TimeUnit.MICROSECONDS, DIGEST_THREAD);
        return ShardSnapshots.openView(archive, store, executor)
                .thenApplyAsync(
                        view -> {
                            try (view) {
                                StoreDigest digest = StoreDigest.compute(view, range);
                                nextAfterKey = digest.nextAfterKey();
                                checkpointIndex.updateAndGet(index -> nextAfterKey.length == 0 ? 0 : index + 1);
                                return digest.checksum();
                            }
                        },
                        DIGEST_THREAD);
    }
}
