package io.fairbuzz.server.api;

import io.fairbuzz.core.archive.RoomClaim;
import io.fairbuzz.core.codec.Sha256;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.model.RoomIds;
import io.fairbuzz.server.cluster.ClusterView;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Binds an idempotency key to a room ID. The first writable shard, which stays the first as the cluster grows, decides. Unless it has a
 * claim of its own, it adopts one that has survived its recovery on the room's shard, or that of a restored backup.
 */
final class RoomClaims {
    private final ShardCalls shards;
    private final RestoredShards restoredShards;
    private final ClusterView cluster;

    RoomClaims(ShardCalls shards, RestoredShards restoredShards, ClusterView cluster) {
        this.shards = shards;
        this.restoredShards = restoredShards;
        this.cluster = cluster;
    }

    /** Returns the first claim of {@code key}, which is {@code newClaim} if it had none. */
    CompletableFuture<RoomClaim> claimKey(String key, RoomClaim newClaim) {
        List<Integer> writableShards = cluster.getShardIds().stream()
                .filter(id -> !cluster.isReadOnly(id))
                .toList();
        int firstShard = writableShards.getFirst();
        List<Integer> otherShards = writableShards.subList(1, writableShards.size());
        String keyHash = HexFormat.of().formatHex(Sha256.hashText(key));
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
