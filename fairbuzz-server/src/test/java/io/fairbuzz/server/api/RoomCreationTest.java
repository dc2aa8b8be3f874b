package io.fairbuzz.server.api;

import static io.fairbuzz.server.api.ApiServer.ROOM_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.archive.MemoryStore;
import io.fairbuzz.core.archive.RoomClaim;
import io.fairbuzz.core.archive.RoomStore;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.server.api.calls.ShardCalls;
import io.fairbuzz.server.api.rooms.RestoredShards;
import io.fairbuzz.server.api.rooms.RoomClaims;
import io.fairbuzz.server.cluster.map.ClusterView;
import io.fairbuzz.server.shard.RoomClaimMigrator;
import java.lang.reflect.Proxy;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;

class RoomCreationTest {
    private static final String OTHER_ROOM_ID = "r2-0123456789abcdef";

    private final Map<String, RoomClaim> claims = new ConcurrentHashMap<>();
    private final Set<String> roomIds = ConcurrentHashMap.newKeySet();

    @Test
    void retryNeverCreatesARoomThatARecoveryMayHaveLost() throws Exception {
        try (ApiServer server = new ApiServer()) {
            server.shard = request -> CompletableFuture.completedFuture(answerAsRecoveredShard(request));
            String body = "{\"idempotency_key\":\"k\"}";
            server.call("POST", "/v1/rooms", body);
            claims.replaceAll((_, claim) -> new RoomClaim(ROOM_ID, claim.bodyHash()));
            roomIds.clear();

            var firstRetry = server.call("POST", "/v1/rooms", body);
            var secondRetry = server.call("POST", "/v1/rooms", body);

            assertThat(roomIds).hasSize(1).doesNotContain(ROOM_ID);
            assertThat(firstRetry.statusCode()).isEqualTo(201);
            assertThat(secondRetry.statusCode()).isEqualTo(200);
            assertThat(secondRetry.body()).isEqualTo(firstRetry.body()).contains(roomIds);
        }
    }

    @Test
    void queryParameterIsAnIdempotencyKeyToo() throws Exception {
        try (ApiServer server = new ApiServer()) {
            server.shard = request -> CompletableFuture.completedFuture(answerAsRecoveredShard(request));

            var first = server.call("POST", "/v1/rooms?idempotency_key=k", "{}");
            var retry = server.call("POST", "/v1/rooms?idempotency_key=k", "{}");

            assertThat(roomIds).hasSize(1);
            assertThat(retry.body()).isEqualTo(first.body());
        }
    }

    @Test
    void keyOfASurvivingRoomOutlastsTheRecoveryOfTheFirstShard() {
        assertThat(repeatClaimAfterRecovery(true).roomId()).isEqualTo(ROOM_ID);
    }

    @Test
    void keyFromDuringTheUpgradeOutlastsTheRecoveryOfTheFirstShard() {
        assertThat(repeatClaimAfterRecovery(false).roomId()).isEqualTo(ROOM_ID);
    }

    @Test
    void keysFromBeforeTheUpgradeAreCopiedToTheirRoomsShardsDespiteARefusal() {
        RoomStore firstShard = new Archive(new MemoryStore()).getRooms();
        RoomClaim claim = new RoomClaim(OTHER_ROOM_ID, "00");
        for (int index = 0; index < 200; index++) {
            firstShard.putClaim("%064x".formatted(index), claim);
        }
        firstShard.putClaim(RoomClaim.computeSuccessorKeyHash(ROOM_ID), claim);
        try (ApiServer server = new ApiServer();
                RoomClaimMigrator migrator = new RoomClaimMigrator(new FakeCluster(3).getView(), server)) {
            server.shard = _ -> CompletableFuture.completedFuture(new HostReply.Failure(HostReply.Reason.UNAVAILABLE));
            assertThatThrownBy(() -> migrator.copyNextPage(0, firstShard)).hasMessageContaining("shard=2");
            server.shard = request -> CompletableFuture.completedFuture(answerAsRecoveredShard(request));

            assertThat(migrator.copyNextPage(0, firstShard)).isTrue();
            assertThat(migrator.copyNextPage(0, firstShard)).isTrue();

            assertThat(claims.values()).hasSize(200).containsOnly(claim);
            assertThat(migrator.copyNextPage(0, firstShard)).isFalse();
        }
    }

    private static RoomClaim repeatClaimAfterRecovery(boolean upgradedAtCreation) {
        Map<Integer, RoomClaim> claimsByShard = new ConcurrentHashMap<>();
        FakeCluster cluster = new FakeCluster(3);
        if (upgradedAtCreation) {
            cluster.raiseProtocolVersion();
        }
        try (ApiServer server = new ApiServer() {
            @Override
            public CompletableFuture<HostReply> sendRequest(int shardId, HostRequest request) {
                return CompletableFuture.completedFuture(
                        switch (request) {
                            case HostRequest.ClaimRoomId claim ->
                                new HostReply.Claimed(claimsByShard.computeIfAbsent(shardId, _ -> claim.claim()));
                            case HostRequest.FindRoomClaim _ -> new HostReply.FoundClaim(claimsByShard.get(shardId));
                            default ->
                                new HostReply.Failure(
                                        claimsByShard.isEmpty()
                                                ? HostReply.Reason.ROOM_NOT_FOUND
                                                : HostReply.Reason.DATA_MAY_BE_LOST);
                        });
            }
        }) {
            ShardCalls shards = new ShardCalls(server, cluster.getView(), cluster);
            RoomClaims roomClaims =
                    new RoomClaims(shards, new RestoredShards(shards, cluster.getView(), _ -> {}), cluster.getView());
            roomClaims.claimKey("k", new RoomClaim(ROOM_ID, "00")).join();
            cluster.raiseProtocolVersion();
            claimsByShard.remove(0);
            return roomClaims.claimKey("k", new RoomClaim(OTHER_ROOM_ID, "00")).join();
        }
    }

    @Test
    void restoredKeyNamesTheSuccessorOfItsLostRoom() {
        FakeCluster cluster = new FakeCluster(3);
        cluster.raiseProtocolVersion();
        ClusterView restoredView = createRestoredView(cluster, _ -> true);
        String successorKeyHash = RoomClaim.computeSuccessorKeyHash(ROOM_ID);
        claims.put("ab", new RoomClaim(ROOM_ID, "00"));
        claims.put(successorKeyHash, new RoomClaim(OTHER_ROOM_ID, successorKeyHash));
        try (ApiServer server = new ApiServer()) {
            server.shard = request -> CompletableFuture.completedFuture(
                    switch (request) {
                        case HostRequest.FindRoomClaim find -> new HostReply.FoundClaim(claims.get(find.keyHash()));
                        case HostRequest.GetRoom read
                        when read.roomId().equals(OTHER_ROOM_ID) -> new HostReply.Pending();
                        default -> new HostReply.Failure(HostReply.Reason.NOT_IN_BACKUP);
                    });
            RestoredShards restoredShards =
                    new RestoredShards(new ShardCalls(server, restoredView, cluster), restoredView, _ -> {});

            assertThat(restoredShards.findClaim("ab").join()).contains(new RoomClaim(OTHER_ROOM_ID, "00"));
        }
    }

    @Test
    void keyKeepsItsLiveRoomAlthoughARestoredShardHasAnEarlierClaim() {
        FakeCluster cluster = new FakeCluster(3);
        cluster.raiseProtocolVersion();
        ClusterView view = createRestoredView(cluster, shardId -> shardId == 0);
        RoomClaim restoredClaim = new RoomClaim("r0-0123456789abcdef", "00");
        RoomClaim liveClaim = new RoomClaim(OTHER_ROOM_ID, "00");
        try (ApiServer server = new ApiServer()) {
            server.shard = request -> CompletableFuture.completedFuture(
                    switch (request) {
                        case HostRequest.FindRoomClaim _ -> new HostReply.FoundClaim(restoredClaim);
                        case HostRequest.ClaimRoomId _ -> new HostReply.Claimed(liveClaim);
                        case HostRequest.GetRoom read
                        when read.roomId().equals(restoredClaim.roomId()) -> new HostReply.Pending();
                        default -> new HostReply.Failure(HostReply.Reason.ROOM_NOT_FOUND);
                    });
            ShardCalls shards = new ShardCalls(server, view, cluster);
            RoomClaims roomClaims = new RoomClaims(shards, new RestoredShards(shards, view, _ -> {}), view);

            assertThat(roomClaims.claimKey("k", new RoomClaim(ROOM_ID, "00")).join())
                    .isEqualTo(liveClaim);
        }
    }

    static ClusterView createRestoredView(FakeCluster cluster, IntPredicate isRestoredShard) {
        return (ClusterView) Proxy.newProxyInstance(
                ClusterView.class.getClassLoader(),
                new Class<?>[] {ClusterView.class},
                (_, method, arguments) -> method.getName().equals("isReadOnly")
                        ? isRestoredShard.test((int) arguments[0])
                        : method.invoke(cluster.getView(), arguments));
    }

    private HostReply answerAsRecoveredShard(HostRequest request) {
        return switch (request) {
            case HostRequest.ClaimRoomId claim ->
                new HostReply.Claimed(claims.computeIfAbsent(claim.keyHash(), _ -> claim.claim()));
            case HostRequest.FindRoomClaim find -> new HostReply.FoundClaim(claims.get(find.keyHash()));
            case HostRequest.CreateRoom create -> new HostReply.Created(!roomIds.add(create.roomId()));
            case HostRequest.GetRoom read when roomIds.contains(read.roomId()) -> new HostReply.Pending();
            default -> new HostReply.Failure(HostReply.Reason.DATA_MAY_BE_LOST);
        };
    }
}
