package io.fairbuzz.server.api.rooms;

import io.fairbuzz.core.archive.RoomClaim;
import io.fairbuzz.core.codec.Sha256;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.model.RoomIds;
import io.fairbuzz.server.api.calls.ShardCalls;
import io.fairbuzz.server.api.http.ApiException;
import io.fairbuzz.server.api.http.ErrorCode;
import io.fairbuzz.server.api.http.RequestDispatcher;
import io.fairbuzz.server.cluster.map.ClusterView;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Binds an idempotency key to a room ID. The first writable shard, which stays the first as the cluster grows, decides. Unless it has a
 * claim of its own, it adopts one that has survived its recovery on the room's shard, or that of a restored backup.
 */
public final class RoomClaims {
    private final ShardCalls shards;
    private final RestoredShards restoredShards;
    private final ClusterView cluster;

    public RoomClaims(ShardCalls shards, RestoredShards restoredShards, ClusterView cluster) {
        this.shards = shards;
        this.restoredShards = restoredShards;
        this.cluster = cluster;
    }

    /** Returns the room or show that {@code key} names. */
    public CompletableFuture<String> claimRoomId(String key, RoomClaim claim, RoomPlacer placer) {
        return claimKey(key, claim).thenApply(firstClaim -> {
            if (!firstClaim.roomId().equals(claim.roomId())) {
                placer.releaseRoom(claim.roomId());
            }
            if (!firstClaim.bodyHash().equals(claim.bodyHash())) {
                throw new ApiException(ErrorCode.BODY_DIFFERS, "idempotency_key was first used with a different body");
            }
            return firstClaim.roomId();
        });
    }

    /** Returns the first claim of {@code key}, which is {@code newClaim} if it had none. */
    public CompletableFuture<RoomClaim> claimKey(String key, RoomClaim newClaim) {
        List<Integer> writableShards = listWritableShards();
        int firstShard = writableShards.getFirst();
        List<Integer> otherShards = writableShards.subList(1, writableShards.size());
        String keyHash = hashKey(key);
        return findSurvivingClaim(firstShard, otherShards, keyHash)
                .thenCombine(restoredShards.findClaim(keyHash), (surviving, restored) -> surviving.or(() -> restored))
                .thenCompose(earlier -> storeClaim(firstShard, keyHash, earlier.orElse(newClaim)))
                .thenCompose(claim -> {
                    int roomShard = RoomIds.parseShard(claim.roomId());
                    return otherShards.contains(roomShard)
                            ? storeClaim(roomShard, keyHash, claim).thenApply(_ -> claim)
                            : CompletableFuture.completedFuture(claim);
                });
    }

    /** Returns whether the deciding shard has a claim of {@code key}, and makes none. */
    public CompletableFuture<Boolean> isClaimed(String key) {
        return findLastClaim(shards, listWritableShards().subList(0, 1), hashKey(key))
                .thenApply(Optional::isPresent);
    }

    private List<Integer> listWritableShards() {
        return cluster.getShardIds().stream()
                .filter(id -> !cluster.isReadOnly(id))
                .toList();
    }

    private static String hashKey(String key) {
        return HexFormat.of().formatHex(Sha256.hashText(key));
    }

    private CompletableFuture<Optional<RoomClaim>> findSurvivingClaim(
            int firstShard, List<Integer> otherShards, String keyHash) {
        return otherShards.isEmpty()
                ? CompletableFuture.completedFuture(Optional.empty())
                : mayLackRecords(firstShard)
                        .thenCompose(mayLackRecords ->
                                findLastClaim(shards, mayLackRecords ? otherShards : List.of(), keyHash));
    }

    /** Returns the claim of the last of {@code shardIds} that has one. */
    static CompletableFuture<Optional<RoomClaim>> findLastClaim(
            ShardCalls shards, List<Integer> shardIds, String keyHash) {
        CompletableFuture<Optional<RoomClaim>> result = CompletableFuture.completedFuture(Optional.empty());
        for (int shard : shardIds) {
            result = result.thenCombine(
                    shards.callRooms(shard, new HostRequest.FindRoomClaim(keyHash)),
                    (earlier, reply) -> Optional.ofNullable(((HostReply.FoundClaim) reply).claim())
                            .or(() -> earlier));
        }
        return result;
    }

    /** Only a shard with its whole history denies an unknown room. */
    private CompletableFuture<Boolean> mayLackRecords(int shard) {
        return shards.callRooms(
                        shard, new HostRequest.GetRoom(RoomIds.createRoomId(shard, ThreadLocalRandom.current())))
                .thenApply(_ -> false)
                .exceptionallyCompose(
                        failure -> RequestDispatcher.unwrapFailure(failure) instanceof ApiException refusal
                                        && (refusal.getCode() == ErrorCode.ROOM_NOT_FOUND
                                                || refusal.getCode() == ErrorCode.DATA_MAY_BE_LOST)
                                ? CompletableFuture.completedFuture(refusal.getCode() == ErrorCode.DATA_MAY_BE_LOST)
                                : CompletableFuture.failedFuture(failure));
    }

    private CompletableFuture<RoomClaim> storeClaim(int shard, String keyHash, RoomClaim claim) {
        return shards.callShard(shard, new HostRequest.ClaimRoomId(keyHash, claim))
                .thenApply(reply -> ((HostReply.Claimed) reply).claim());
    }
}
