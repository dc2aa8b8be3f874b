package io.fairbuzz.server.api;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.host.HostReply;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The node's cluster map has a protocol version that withholds nothing, and it may be older than an upgrade. */
class StaleProtocolVersionTest {
    @AutoClose
    private final ApiServer server = new ApiServer().admitEveryWrite();

    @Test
    void readOnlyKeyGetsARulingOnlyFromAConfirmedMap() throws Exception {
        server.setReply(new HostReply.RulingPage(RulingEncoderTest.SUMMARY, List.of()));
        assertThat(readRuling()).isEqualTo(200);

        server.cluster.hasControlLeader = false;
        assertThat(readRuling()).isEqualTo(503);
    }

    @Test
    void bulkOpeningPublishesAtOnceOnlyWithAConfirmedMap() throws Exception {
        String body = """
                {"rooms":[{"room_id":"%s","question":1}],"body":{"prompt":1,"correct_choices":["b"]}}""".formatted(ApiServer.ROOM_ID);
        server.shard = _ -> completedFuture(new HostReply.Replies(List.of(new HostReply.Created(false))));
        assertThat(server.call("POST", "/v1/questions", body).body()).contains("201");

        server.cluster.hasControlLeader = false;
        assertThat(server.call("POST", "/v1/questions", body).statusCode()).isEqualTo(503);
    }

    private int readRuling() throws Exception {
        return server.callWithKey(ApiServer.getSecret("read"), "GET", ApiServer.ROOM_PATH + "/questions/1/ruling", "")
                .statusCode();
    }
}
