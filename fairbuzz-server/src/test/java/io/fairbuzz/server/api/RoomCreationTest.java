package io.fairbuzz.server.api;

import static io.fairbuzz.server.api.ApiServer.ROOM_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.archive.RoomClaim;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;

class RoomCreationTest {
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

    private HostReply answerAsRecoveredShard(HostRequest request) {
        return switch (request) {
            case HostRequest.ClaimRoomId claim ->
                new HostReply.Claimed(claims.computeIfAbsent(claim.keyHash(), _ -> claim.claim()));
            case HostRequest.CreateRoom create -> new HostReply.Created(!roomIds.add(create.roomId()));
            case HostRequest.GetRoom read when roomIds.contains(read.roomId()) -> new HostReply.Pending();
            default -> new HostReply.Failure(HostReply.Reason.DATA_MAY_BE_LOST);
        };
    }
}
