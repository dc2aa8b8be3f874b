package io.fairbuzz.server.api.rooms;

import io.fairbuzz.core.model.RoomIds;
import io.fairbuzz.server.api.http.ApiException;
import io.fairbuzz.server.api.http.ErrorCode;
import io.fairbuzz.server.cluster.ClusterAdmin;
import io.fairbuzz.server.cluster.heartbeat.RoomUpdate;
import io.fairbuzz.server.cluster.map.ClusterView;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Chooses the ID, and so the shard, of each new room: by the control leader's load prediction, or else in rotation. Thread-safe. */
public final class RoomPlacer {
    private final SecureRandom random = new SecureRandom();
    private final AtomicInteger nextShardIndex = new AtomicInteger(random.nextInt());
    private final ClusterView cluster;
    private final ClusterAdmin admin;
    private final Executor workers;

    public RoomPlacer(ClusterView cluster, ClusterAdmin admin, Executor workers) {
        this.cluster = cluster;
        this.admin = admin;
        this.workers = workers;
    }

    public List<Integer> requireShardsForNewRooms() {
        List<Integer> shards = cluster.getShardIdsForNewRooms();
        if (shards.isEmpty()) {
            throw new ApiException(ErrorCode.UNAVAILABLE, "no shard takes new rooms yet");
        }
        return shards;
    }

    /**
     * {@code expectedPlayerCount} is 0 if unknown. {@code primaryZone} is ignored if it leads no shard: the map forgets a lost zone, and
     * rooms are still needed then. The control leader knows a room by its ID without the {@code namespace}.
     */
    public CompletableFuture<String> createRoomId(
            int expectedPlayerCount, @Nullable String namespace, @Nullable String primaryZone) {
        List<Integer> allShards = requireShardsForNewRooms();
        List<Integer> preferredShards = primaryZone == null
                ? List.of()
                : allShards.stream()
                        .filter(shard -> isLedFromZone(shard, primaryZone))
                        .toList();
        List<Integer> shards = preferredShards.isEmpty() ? allShards : preferredShards;
        // SecureRandom takes a lock and reads a device, so it runs on a worker.
        return admin.placeRoom(expectedPlayerCount, preferredShards)
                .exceptionallyAsync(
                        _ -> RoomIds.createRoomId(
                                shards.get(Math.floorMod(nextShardIndex.getAndIncrement(), shards.size())), random),
                        workers)
                .thenApply(roomId -> RoomIds.replaceNamespace(roomId, namespace));
    }

    private boolean isLedFromZone(int shard, String zone) {
        return cluster.getReplicas(shard).stream()
                .limit(1)
                .map(cluster::findMember)
                .anyMatch(leader -> leader != null && leader.zone().equals(zone));
    }

    void recordTokens(String roomId, int tokenCount) {
        admin.reportRoom(RoomUpdate.ofTokens(RoomIds.replaceNamespace(roomId, null), tokenCount));
    }

    /** Records that {@code roomId} will get no more players. */
    public void releaseRoom(String roomId) {
        admin.reportRoom(RoomUpdate.ofRelease(RoomIds.replaceNamespace(roomId, null)));
    }
}
