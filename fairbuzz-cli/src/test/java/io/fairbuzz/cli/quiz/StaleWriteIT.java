package io.fairbuzz.cli.quiz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.client.host.HostResponse;
import io.fairbuzz.loadtest.faults.ClusterProcesses;
import io.fairbuzz.loadtest.faults.NodeProcess;
import io.fairbuzz.protocol.host.FencingTokenResponse;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class StaleWriteIT extends QuizFixture {
    private static final String BAN_BODY = "{\"reason\":\"review\"}";

    @Test
    void aDelayedBanWithAFencingTokenDoesNotUndoTheUnban() throws Exception {
        String query = readTokenQuery("/v1/rooms/" + roomId);
        host.unbanPlayer(roomId, "ana").get();

        assertStale("/v1/rooms/" + roomId + "/bans/ana" + query);
        assertThat(host.listPlayers(roomId, null, 10).get().players()).isEmpty();
    }

    @Test
    void aDelayedDrainDoesNotUndoItsCancellation() throws Exception {
        String query = readTokenQuery("/v1/cluster");
        host.sendFenced("/v1/cluster", "DELETE", "/v1/cluster/nodes/n2/drain", null)
                .get()
                .requireSuccess();

        assertStale("/v1/cluster/nodes/n2/drain" + query);
    }

    @Test
    void aResumedNodeDiscardsTheBansOfClientsThatHaveDisconnected() throws Exception {
        String pausedNodeId = host.getRoom(roomId).get().primary().equals("n1") ? "n2" : "n1";
        try (ClusterProcesses processes = new ClusterProcesses(cluster.getManifestFile())) {
            NodeProcess node = processes.getNode(pausedNodeId);
            node.pause();
            for (int index = 0; index < 20; index++) {
                try (Socket socket = new Socket(
                        node.getHttpUrl().getHost(), node.getHttpUrl().getPort())) {
                    socket.getOutputStream()
                            .write(
                                    "PUT /v1/rooms/%s/bans/p%d HTTP/1.1\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s"
                                            .formatted(roomId, index, manifest.apiKey(), BAN_BODY.length(), BAN_BODY)
                                            .getBytes(UTF_8));
                }
            }
            node.resume();
            Thread.sleep(2_000);
        }
        assertThat(host.listPlayers(roomId, null, 100).get().players()).isEmpty();
    }

    @Test
    void concurrentWritesToOnePlayerAllSucceed() {
        List<CompletableFuture<Void>> bans = IntStream.range(0, 30)
                .mapToObj(_ -> host.banPlayer(roomId, "ana", "review"))
                .toList();
        bans.forEach(CompletableFuture::join);
        assertThat(host.listPlayers(roomId, null, 10)
                        .join()
                        .players()
                        .getFirst()
                        .presence())
                .isEqualTo("banned");
    }

    private String readTokenQuery(String scopePath) throws Exception {
        return "?fencing_token="
                + host.sendWithRetry("GET", scopePath + "/fencing-token", null)
                        .get()
                        .decodeBody(FencingTokenResponse.class)
                        .fencingToken();
    }

    private void assertStale(String target) {
        assertProblem(
                host.sendWithRetry("PUT", target, BAN_BODY.getBytes(UTF_8)).thenApply(HostResponse::requireSuccess),
                "stale_fencing_token");
    }
}
