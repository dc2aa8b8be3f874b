package io.fairbuzz.server.api;

import static io.fairbuzz.server.api.ApiServer.ROOM_ID;
import static io.fairbuzz.server.api.ApiServer.ROOM_PATH;
import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.host.FencingToken;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.host.MediaProgress;
import io.fairbuzz.core.model.MediaAnnouncement;
import io.fairbuzz.protocol.host.BulkMediaResponse;
import io.fairbuzz.protocol.host.HostJson;
import io.fairbuzz.protocol.host.MediaRequest;
import java.net.http.HttpResponse;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class MediaRoutesTest {
    private static final String CLOSED_ROOM_ID = "r1-00000000000000cc";
    private static final String UNAVAILABLE_ROOM_ID = "r2-0123456789abcdef";
    private static final List<String> URLS = List.of("https://cdn.example/a.bin?signature=x", "http://[::1]:8080/b");

    @AutoClose
    private final ApiServer server = new ApiServer();

    @BeforeEach
    void scriptShards() {
        server.cluster.raiseProtocolVersion();
        server.shard = request -> CompletableFuture.completedFuture(
                switch (request) {
                    case HostRequest.Fenced(FencingToken _, HostRequest.AnnounceMedia media, String _)
                    when media.roomIds().contains(UNAVAILABLE_ROOM_ID) ->
                        new HostReply.Failure(HostReply.Reason.UNAVAILABLE);
                    case HostRequest.Fenced(FencingToken _, HostRequest.AnnounceMedia media, String _) ->
                        new HostReply.Replies(media.roomIds().stream()
                                .<HostReply>map(roomId -> roomId.equals(CLOSED_ROOM_ID)
                                        ? new HostReply.Failure(HostReply.Reason.ROOM_CLOSED)
                                        : new HostReply.Created(false))
                                .toList());
                    case HostRequest.GetMedia _ ->
                        new HostReply.Media(new MediaAnnouncement(3, URLS), new MediaProgress(2, 1));
                    default -> new HostReply.FencingTokenIssued(new FencingToken(1, 0));
                });
    }

    @Test
    void announcesToOneRoomAndReadsTheList() throws Exception {
        assertThat(server.call("PUT", ROOM_PATH + "/media?idempotency_key=k", encodeRequest(null, URLS))
                        .statusCode())
                .isEqualTo(204);
        assertThat(server.shardRequests)
                .contains(new HostRequest.Fenced(
                        new FencingToken(1, 0), new HostRequest.AnnounceMedia(List.of(ROOM_ID), URLS), "k"));
        assertThat(server.call("GET", ROOM_PATH + "/media", "").body())
                .contains(URLS)
                .contains("\"revision\":3");
        assertThat(server.call("PUT", "/v1/rooms/" + CLOSED_ROOM_ID + "/media", encodeRequest(null, URLS))
                        .body())
                .contains("room_closed");
    }

    @Test
    void bulkRequestListsPermanentFailuresAndFailsForAnUnavailableShard() throws Exception {
        var response = server.call(
                "POST",
                "/v1/media",
                encodeRequest(List.of(ROOM_ID, ROOM_ID, CLOSED_ROOM_ID, "malformed", "r9-0123456789abcdef"), URLS));
        assertThat(HostJson.MAPPER
                        .readValue(response.body(), BulkMediaResponse.class)
                        .failures())
                .map(failure -> failure.roomId() + " " + failure.code())
                .containsExactlyInAnyOrder(
                        CLOSED_ROOM_ID + " room_closed",
                        "malformed room_not_found",
                        "r9-0123456789abcdef room_not_found");
        assertThat(server.call("POST", "/v1/media", encodeRequest(List.of(ROOM_ID, UNAVAILABLE_ROOM_ID), URLS))
                        .statusCode())
                .isEqualTo(503);
    }

    @Test
    void refusesInvalidUrlsBeforeAnyShardRequest() throws Exception {
        for (String url : List.of(
                "/a.bin",
                "data:text/plain,a",
                "https://user:password@cdn.example/a",
                "https://cdn.example/a b",
                "https://cdn.example/" + "a".repeat(981))) {
            assertThat(sendUnchecked(List.of(url)).body()).contains("urls[0] must be an absolute", "at most 1000");
        }
        assertThat(sendUnchecked(Collections.nCopies(17, URLS.getFirst())).body())
                .contains("at most 16 elements");
        assertThat(server.shardRequests).isEmpty();
    }

    private HttpResponse<String> sendUnchecked(List<String> urls) throws Exception {
        return server.callWithKey(
                server.keys.apiKeys().getFirst(), "PUT", ROOM_PATH + "/media", encodeRequest(null, urls));
    }

    private static String encodeRequest(List<String> roomIds, List<String> urls) throws Exception {
        return HostJson.MAPPER.writeValueAsString(new MediaRequest(roomIds, urls));
    }
}
