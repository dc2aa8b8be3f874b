package io.fairbuzz.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.host.QuestionId;
import io.fairbuzz.server.auth.ClientSecurity;
import io.fairbuzz.server.auth.ClientSecurityConfig;
import io.fairbuzz.server.auth.KeyFile;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class KeyRevocationTest {
    @Test
    void refusesAWriteWhoseKeyWasRemovedBeforeItsBodyArrived(@TempDir Path directory) throws Exception {
        Path keysFile = directory.resolve("keys.json");
        try (ApiServer server = startServer(keysFile);
                ClientSecurity security = server.security;
                Socket socket = server.openSocket()) {
            String apiKey = server.keys.apiKeys().getFirst();
            String head = "PUT " + ApiServer.ROOM_PATH + "/questions/1 HTTP/1.1\r\nAuthorization: Bearer " + apiKey
                    + "\r\nExpect: 100-continue\r\nContent-Length: 12\r\n\r\n";
            socket.getOutputStream().write(head.getBytes(UTF_8));
            BufferedReader reader = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
            assertThat(reader.readLine()).contains("100");
            assertThat(reader.readLine()).isEmpty();

            KeyFile.generate().write(keysFile);
            while (security.findApiKey(apiKey) != null) {
                Thread.sleep(20);
            }
            socket.getOutputStream().write("{\"prompt\":1}".getBytes(UTF_8));
            assertThat(reader.readLine()).contains("401");
            assertThat(server.shardRequests).isEmpty();
        }
    }

    @Test
    void refusesAWriteWhoseKeyWasRemovedWhileItAwaitedARelease(@TempDir Path directory) throws Exception {
        Path keysFile = directory.resolve("keys.json");
        try (ApiServer server = startServer(keysFile).admitEveryWrite();
                ClientSecurity security = server.security;
                Socket socket = server.openSocket()) {
            server.cluster.raiseProtocolVersion();
            var release = new CompletableFuture<HostReply>();
            var withheld = new HostReply.WithheldRulings(List.of(new QuestionId(ApiServer.ROOM_ID, 1)));
            server.shard = request -> request instanceof HostRequest.GetWithheldRulings
                    ? release
                    : CompletableFuture.completedFuture(release.isDone() ? new HostReply.Created(false) : withheld);
            String apiKey = server.keys.apiKeys().getFirst();
            String head =
                    "POST " + ApiServer.ROOM_PATH + "/close HTTP/1.1\r\nAuthorization: Bearer " + apiKey + "\r\n\r\n";
            socket.getOutputStream().write(head.getBytes(UTF_8));
            assertThat(server.shardRequests.take()).isInstanceOf(HostRequest.CloseRoom.class);
            assertThat(server.shardRequests.take()).isInstanceOf(HostRequest.GetWithheldRulings.class);

            KeyFile.generate().write(keysFile);
            while (security.findApiKey(apiKey) != null) {
                Thread.sleep(20);
            }
            release.complete(new HostReply.WithheldRulings(List.of()));

            assertThat(new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8)).readLine())
                    .contains("401");
            assertThat(server.shardRequests).isEmpty();
        }
    }

    private static ApiServer startServer(Path keysFile) {
        return new ApiServer() {
            @Override
            ClientSecurity createSecurity() {
                try {
                    keys.write(keysFile);
                    return ClientSecurity.start(
                            new ClientSecurityConfig(keysFile, null, null, false), InetAddress.getLoopbackAddress());
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            }
        };
    }
}
