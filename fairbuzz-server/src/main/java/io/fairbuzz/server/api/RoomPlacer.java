package io.fairbuzz.server.api;

import io.fairbuzz.core.model.RoomIds;
import io.fairbuzz.server.cluster.ClusterAdmin;
import io.fairbuzz.server.cluster.ClusterView;
import io.fairbuzz.server.cluster.RoomUpdate;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/** Chooses the ID, and so the shard, of each new room: by the control leader's load prediction, or else in rotation. Thread-safe. */
final class RoomPlacer {
    private final SecureRandom random = new SecureRandom();
    private final AtomicInteger nextShardIndex = new AtomicInteger(random.nextInt());
    private final ClusterView cluster;
    private final ClusterAdmin admin;
    private final Executor workers;

    RoomPlacer(ClusterView cluster, ClusterAdmin admin, Executor workers) {
        this.cluster = cluster;
        this.admin = admin;
        this.workers = workers;
    }

    /** {@code expectedPlayerCount} is 0 if unknown. */
    CompletableFuture<String> createRoomId(int expectedPlayerCount) {
        List<Integer> shards = cluster.getShardIdsForNewRooms();
        if (shards.isEmpty()) {
            throw new ApiException(ErrorCode.UNAVAILABLE, "no shard takes new rooms yet");
        }
        // SecureRandom takes a lock and reads a device, so it runs on a worker.
        return admin.placeRoom(expectedPlayerCount)
                .exceptionallyAsync(
                        _ -> RoomIds.createRoomId(
                                shards.get(Math.floorMod(nextShardIndex.getAndIncrement(), shards.size())), random),
                        workers);
    }

    void recordTokens(String roomId, int tokenCount) {
        admin.reportRoom(RoomUpdate.ofTokens(roomId, tokenCount));
    }

    /** Records that {@code roomId} will get no more players. */
    void releaseRoom(String roomId) {
        admin.reportRoom(RoomUpdate.ofRelease(roomId));
    }
}
