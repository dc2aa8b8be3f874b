package io.fairbuzz.server.api;

import static io.fairbuzz.server.api.ApiServer.ROOM_ID;
import static io.fairbuzz.server.api.ApiServer.ROOM_PATH;
import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.host.FencingToken;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.protocol.host.FencingGroups;
import io.fairbuzz.protocol.host.HostJson;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FencedWritesTest {
    private static final String OTHER_ROOM_ID = "r2-0123456789abcdef";

    @AutoClose
    private final ApiServer server = new ApiServer();

    /** The first token is stale, and every room is deleted. */
    @BeforeEach
    void scriptShards() {
        server.cluster.raiseProtocolVersion();
        AtomicInteger tokenCount = new AtomicInteger();
        server.shard = request -> CompletableFuture.completedFuture(
                switch (request) {
                    case HostRequest.GetFencingToken _ ->
                        new HostReply.FencingTokenIssued(new FencingToken(1, tokenCount.getAndIncrement()));
                    case HostRequest.Fenced fenced
                    when fenced.token().writeCount() == 0 -> new HostReply.FencingTokenStale();
                    case HostRequest.PrepareOpenings _ -> new HostReply.OpeningsPrepared(1, 0, 0);
                    default -> new HostReply.Failure(HostReply.Reason.ROOM_DELETED);
                });
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "PUT|" + ROOM_PATH + "/bans/ana|{\"reason\":\"a\"}",
                "PUT|" + ROOM_PATH + "/questions/1|{\"prompt\":1}",
                "PUT|" + ROOM_PATH + "/questions/1/void|{\"reason\":\"a\"}",
                "POST|/v1/questions|{\"rooms\":[{\"room_id\":\"" + ROOM_ID
                        + "\",\"question\":1}],\"body\":{\"prompt\":1}}"
            })
    void theNodeRepeatsAStaleWriteWithOneKey(String method, String path, String body) throws Exception {
        assertThat(server.call(method, path, body).body()).contains("room_deleted");

        List<String> keys = server.shardRequests.stream()
                .filter(HostRequest.Fenced.class::isInstance)
                .map(request -> ((HostRequest.Fenced) request).idempotencyKey())
                .toList();
        assertThat(keys).hasSize(2).doesNotContainNull().containsOnly(keys.getFirst());
    }

    @Test
    void aDeletedRoomHasNoToken() throws Exception {
        assertThat(server.call("GET", ROOM_PATH + "/fencing-token", "").statusCode())
                .isEqualTo(410);
    }

    @Test
    void aBulkWriteTakesTheTokenOfOneGroup() throws Exception {
        String roomIds = "\"room_ids\":[\"%s\",\"%s\",\"malformed\"]".formatted(ROOM_ID, OTHER_ROOM_ID);
        String groups =
                server.call("POST", "/v1/fencing-tokens", "{" + roomIds + "}").body();
        assertThat(HostJson.MAPPER.readValue(groups, FencingGroups.class).groups())
                .map(group -> group.roomIds() + " " + (group.fencingToken() != null))
                .containsExactlyInAnyOrder(
                        "[" + ROOM_ID + "] true", "[" + OTHER_ROOM_ID + "] true", "[malformed] false");

        String target = "/v1/media?fencing_token=1-0";
        assertThat(server.call("POST", target, "{" + roomIds + ",\"urls\":[]}").body())
                .contains("one group");
        assertThat(server.call("POST", target, "{\"room_ids\":[\"" + ROOM_ID + "\"],\"urls\":[]}")
                        .body())
                .contains("stale_fencing_token");
    }

    @Test
    void anUnavailableShardFailsOnlyItsGroup() throws Exception {
        AtomicInteger requestCount = new AtomicInteger();
        server.shard = _ -> CompletableFuture.completedFuture(
                requestCount.getAndIncrement() == 0
                        ? new HostReply.FencingTokenIssued(new FencingToken(1, 0))
                        : new HostReply.Failure(HostReply.Reason.UNAVAILABLE));
        String body = "{\"room_ids\":[\"%s\",\"%s\"]}".formatted(ROOM_ID, OTHER_ROOM_ID);

        assertThat(server.call("POST", "/v1/fencing-tokens", body).body())
                .containsOnlyOnce("\"fencing_token\":\"1-0\"")
                .containsOnlyOnce("\"unavailable\":true");
        assertThat(server.call("POST", "/v1/fencing-tokens", body).statusCode()).isEqualTo(503);
    }

    @Test
    void refusesAnEmptyKey() throws Exception {
        assertThat(server.call("DELETE", ROOM_PATH + "/bans/ana?idempotency_key=", "")
                        .body())
                .contains("idempotency_key must be");
    }
}
