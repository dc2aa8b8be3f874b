package io.fairbuzz.server.api;

import static io.fairbuzz.server.api.ApiServer.ROOM_ID;
import static io.fairbuzz.server.api.ApiServer.ROOM_PATH;
import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.host.FencingToken;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.model.HostMessage;
import io.fairbuzz.protocol.host.HostJson;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class MessageRoutesTest {
    @AutoClose
    private final ApiServer server = new ApiServer();

    private final List<HostRequest.SendMessage> commands = new CopyOnWriteArrayList<>();

    @BeforeEach
    void scriptShard() {
        server.cluster.raiseProtocolVersion();
        server.shard = request -> CompletableFuture.completedFuture(
                switch (request.unwrapCommand()) {
                    case HostRequest.SendMessage send -> {
                        commands.add(send);
                        yield new HostReply.Replies(
                                Collections.nCopies(send.roomIds().size(), new HostReply.Created(false)));
                    }
                    case HostRequest.GetMessage _ -> new HostReply.Message(new HostMessage(2, "[1.50]"));
                    default -> new HostReply.FencingTokenIssued(new FencingToken(1, 0));
                });
    }

    @Test
    void passesAnyJsonValueUnchanged() throws Exception {
        putMessage("[1.50]");
        putMessage("null");

        assertThat(commands)
                .containsExactly(
                        new HostRequest.SendMessage(List.of(ROOM_ID), "[1.50]"),
                        new HostRequest.SendMessage(List.of(ROOM_ID), "null"));
        assertThat(server.call("GET", ROOM_PATH + "/message", "").body())
                .isEqualTo("{\"revision\":2,\"message\":[1.50]}");
    }

    @Test
    void refusesAMissingLargeOrDeepMessage() throws Exception {
        assertThat(server.call("PUT", ROOM_PATH + "/message", "{}").body()).contains("message is required");
        assertThat(putMessage("\"" + "x".repeat(4_095) + "\"")).contains("too_large");
        assertThat(putMessage("[".repeat(33) + "]".repeat(33))).contains("32 levels");
        assertThat(commands).isEmpty();
    }

    @Test
    void splitsThousandsOfRoomsIntoBatches() throws Exception {
        List<String> roomIds =
                IntStream.range(0, 2_500).mapToObj("r1-%016d"::formatted).toList();
        String body = HostJson.MAPPER.writeValueAsString(Map.of("room_ids", roomIds, "message", "Break"));

        assertThat(server.call("POST", "/v1/messages", body).body()).isEqualTo("{\"failures\":[]}");
        assertThat(commands)
                .hasSize(3)
                .flatMap(HostRequest.SendMessage::roomIds)
                .containsExactlyInAnyOrderElementsOf(roomIds);
    }

    private String putMessage(String json) throws Exception {
        return server.call("PUT", ROOM_PATH + "/message", "{\"message\": " + json + "}")
                .body();
    }
}
