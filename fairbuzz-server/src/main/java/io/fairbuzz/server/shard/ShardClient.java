package io.fairbuzz.server.shard;

import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import java.util.concurrent.CompletableFuture;

/**
 * The host API's access to the shards. Thread-safe; nothing blocks, and no future fails. A future may complete on a
 * shard or transport thread, so continue any real work on another.
 */
public interface ShardClient {
    /** A request for more entries or tokens is bulk work. */
    int MAX_SMALL_ITEM_COUNT = 256;

    CompletableFuture<HostReply> sendRequest(int shard, HostRequest request);

    /** Reads from this node's own store: a ruling page, or {@code UNAVAILABLE} if it lacks the ruling or is recovering. */
    CompletableFuture<HostReply> readLocalRuling(int shard, HostRequest.GetRuling request);

    /** Reads from this node's own store, which may lag. The result is false without a replica of {@code shard}. */
    CompletableFuture<Boolean> hasLocalJoinCode(int shard, String code);

    /** Completes once this node's replicas have applied every committed entry, or after a short timeout. */
    default CompletableFuture<Void> catchUpLocalReplicas() {
        return CompletableFuture.completedFuture(null);
    }
}
