package io.fairbuzz.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.protocol.host.FeedEventPage;
import io.fairbuzz.protocol.host.HostJson;
import io.fairbuzz.protocol.host.Problem;
import io.fairbuzz.server.cluster.map.ClusterView;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A client's IDs and cursors come from another cluster with the same shard IDs. */
class OtherClusterTest {
    @Test
    void secondClusterDeniesNoRoomWhileTheFirstContactsIt() throws Exception {
        try (ApiServer server = new ApiServer()) {
            server.setReply(new HostReply.Failure(HostReply.Reason.ROOM_NOT_FOUND));
            assertThat(server.call("GET", ApiServer.ROOM_PATH, "").statusCode()).isEqualTo(404);

            server.cluster.isClaimedByOtherCluster = true;

            assertThat(server.call("GET", ApiServer.ROOM_PATH, "").statusCode()).isEqualTo(503);
        }
    }

    @Test
    void cursorOfAnotherRestoreWithTheSameShardIdSkipsNoEvent() throws Exception {
        try (ApiServer server = new ApiServer() {
            @Override
            ClusterView createView() {
                return RoomCreationTest.createRestoredView(cluster, shard -> shard == 0);
            }
        }) {
            server.cluster.raiseProtocolVersion();
            server.setReply(new HostReply.FeedPage(List.of(), 9, false));

            String cursor =
                    decodeBody(readFeed(server, 1, "0"), FeedEventPage.class).cursor();
            assertThat(cursor).isEqualTo("9.static");
            for (String acceptedCursor : List.of(cursor, "9")) {
                assertThat(readFeed(server, 1, acceptedCursor).statusCode()).isEqualTo(200);
            }
            HttpResponse<String> refusal = readFeed(server, 1, "9.other");
            assertThat(refusal.statusCode()).isEqualTo(410);
            assertThat(decodeBody(refusal, Problem.class).resumeCursor()).isEqualTo("0");
            // The cluster that created a restored shard has issued its cursors.
            assertThat(decodeBody(readFeed(server, 0, "9.other"), FeedEventPage.class)
                            .cursor())
                    .isEqualTo("9");
        }
    }

    private static HttpResponse<String> readFeed(ApiServer server, int shard, String cursor) throws Exception {
        return server.call("GET", "/v1/feeds/" + shard + "/events?after=" + cursor, "");
    }

    private static <T> T decodeBody(HttpResponse<String> response, Class<T> type) throws Exception {
        return HostJson.decode(response.body().getBytes(StandardCharsets.UTF_8), type);
    }
}
