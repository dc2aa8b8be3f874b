package io.fairbuzz.server.cluster;

import io.fairbuzz.core.host.FencingToken;
import io.fairbuzz.protocol.cluster.ClusterStatus;
import io.fairbuzz.server.cluster.heartbeat.RoomUpdate;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Requests to the control leader, callable on any node and any thread. A future fails with NoSuchElementException for an unknown
 * node (404), with IllegalStateException for a refused request (409), and with any other exception if a retry is
 * safe (503).
 */
public interface ClusterAdmin {
    /** Serves {@code GET /v1/cluster}. Without a control leader it reports the cached map. */
    CompletableFuture<ClusterStatus> getStatus();

    /** Succeeds only if the {@code ClusterView} holds every change that was committed before this call. */
    CompletableFuture<Void> confirmMap();

    /** Serves {@code PUT} (true) and {@code DELETE} (false) of {@code /v1/cluster/nodes/{node_id}/drain}. The result is false if {@code token} is stale. */
    CompletableFuture<Boolean> setDraining(
            String nodeId, boolean draining, @Nullable FencingToken token, @Nullable String idempotencyKey);

    /** Commits the revocation of an API key, and has every member load it. The result lists those that have not confirmed that. Idempotent. */
    CompletableFuture<List<String>> revokeKey(String keyId, String secretHash);

    /** Returns the ID for a new room, on a shard with few players, among {@code preferredShardIds} if there are any. {@code expectedPlayerCount} is 0 if unknown. */
    CompletableFuture<String> placeRoom(int expectedPlayerCount, List<Integer> preferredShardIds);

    /** Informs later calls of {@link #placeRoom}. The update may be lost. */
    void reportRoom(RoomUpdate update);

    CompletableFuture<FencingToken> getFencingToken();
}
