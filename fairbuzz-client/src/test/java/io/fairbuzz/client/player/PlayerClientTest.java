package io.fairbuzz.client.player;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.protocol.player.CloseCodes;
import io.fairbuzz.protocol.player.ServerMessage;
import io.fairbuzz.protocol.player.ServerMessageCodec;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Proxy;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import javax.net.SocketFactory;
import okhttp3.OkHttpClient;
import okhttp3.WebSocket;
import okhttp3.WebSocketListener;
import okhttp3.mockwebserver.MockResponse;
import okhttp3.mockwebserver.MockWebServer;
import okhttp3.tls.HandshakeCertificates;
import okhttp3.tls.HeldCertificate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs both transports against a WebSocket server with TLS. */
@Timeout(60)
class PlayerClientTest implements PlayerListener, Connection.Listener {
    enum Transport {
        NETTY,
        OKHTTP
    }

    private final MockWebServer server = new MockWebServer();
    private final BlockingQueue<String> events = new LinkedBlockingQueue<>();
    private AbstractPlayerClient client;
    private String endpoint;

    @AfterEach
    void closeResources() throws IOException {
        client.close();
        server.close();
    }

    @ParameterizedTest
    @EnumSource
    void reconnectsAnswersAndLeaves(Transport transport) throws Exception {
        startServerAndClient(transport, "127.0.0.1");
        server.enqueue(new MockResponse().setResponseCode(502));
        server.enqueue(new MockResponse().setResponseCode(502));
        enqueueClose(CloseCodes.TRY_NEXT_ENDPOINT);
        PlayerSession session = joinAndAnswer();
        client.execute(session::leaveRoom);
        assertThat(events.take()).isEqualTo("server read close 1000");
    }

    @ParameterizedTest
    @EnumSource
    void closeFollowsAQueuedLeave(Transport transport) throws Exception {
        startServerAndClient(transport, "127.0.0.1");
        PlayerSession session = joinAndAnswer();
        client.execute(() -> {
            // Netty checks for a shutdown after a batch of 64 tasks.
            for (int index = 0; index < 200; index++) {
                client.execute(() -> LockSupport.parkNanos(1_000_000));
            }
            client.execute(session::leaveRoom);
            client.close();
        });
        assertThat(events.poll(10, TimeUnit.SECONDS)).isEqualTo("server read close 1000");
    }

    private PlayerSession joinAndAnswer() throws InterruptedException {
        server.enqueue(new MockResponse().withWebSocketUpgrade(new WebSocketListener() {
            @Override
            public void onMessage(WebSocket socket, String text) {
                if (text.contains("\"join\"")) {
                    sendMessage(socket, new ServerMessage.Welcome("room", "player", List.of(endpoint)));
                    sendMessage(socket, new ServerMessage.Prompt(1, "stamp", "1", 60_000, 0, true));
                } else if (text.contains("\"choice\":\"é\"")) {
                    sendMessage(socket, new ServerMessage.Receipt(1, 250));
                }
            }

            @Override
            public void onClosing(WebSocket socket, int closeCode, String reason) {
                events.add("server read close " + closeCode);
                socket.close(closeCode, null);
            }
        }));
        PlayerSession session = client.joinRoom("token", List.of(endpoint), this);
        assertThat(events.take()).isEqualTo("receipt 1");
        return session;
    }

    @ParameterizedTest
    @EnumSource
    void reportsAFinalCloseCode(Transport transport) throws Exception {
        startServerAndClient(transport, "127.0.0.1");
        enqueueClose(CloseCodes.INVALID_TOKEN);
        client.joinRoom("token", List.of(endpoint), this);
        assertThat(events.take()).isEqualTo("session end 4001 banned");
    }

    @ParameterizedTest
    @EnumSource
    void closeReturnsOnTheThreadOfTheListeners(Transport transport) throws Exception {
        startServerAndClient(transport, "127.0.0.1");
        AbstractPlayerClient closedClient = client;
        client = new PlayerClient();
        CompletableFuture.runAsync(closedClient::close, closedClient).get(10, TimeUnit.SECONDS);
    }

    @Test
    void okHttpDisablesNaglesAlgorithm() throws Exception {
        client = new OkHttpPlayerClient(new OkHttpClient());
        try (Socket socket = new OkHttpDialer.RecordingSocketFactory(SocketFactory.getDefault()).createSocket()) {
            assertThat(socket.getTcpNoDelay()).isTrue();
        }
    }

    @ParameterizedTest
    @EnumSource
    void rejectsATrustedCertificateOfAnotherHost(Transport transport) throws Exception {
        startServerAndClient(transport, "other.test");
        enqueueClose(CloseCodes.INVALID_TOKEN);
        client.execute(() -> client.getConnector().openConnection(endpoint, this));
        assertThat(events.take()).isEqualTo("close 1006");
    }

    @Test
    @EnabledOnOs(value = OS.LINUX, disabledReason = "needs a full accept queue that drops a SYN")
    void okHttpConnectsToTheSecondAddressWhileTheFirstDropsPackets() throws Exception {
        InetAddress reachable = InetAddress.getLoopbackAddress();
        InetAddress unreachable = InetAddress.getByAddress(new byte[] {127, 0, 0, 2});
        server.start(reachable, 0);
        enqueueClose(CloseCodes.INVALID_TOKEN);
        client = new OkHttpPlayerClient(new OkHttpClient.Builder()
                .proxy(Proxy.NO_PROXY)
                .connectTimeout(Duration.ZERO)
                .dns(host -> List.of(unreachable, reachable))
                .build());
        try (ServerSocket unusedListener = new ServerSocket(server.getPort(), 1, unreachable);
                Socket unusedFirst = new Socket(unreachable, server.getPort());
                Socket unusedSecond = new Socket(unreachable, server.getPort())) {
            client.joinRoom("token", List.of("ws://node.test:" + server.getPort() + "/v1/play"), this);
            assertThat(events.take()).isEqualTo("session end 4001 banned");
        }
        assertThat(server.getRequestCount()).isEqualTo(1);
    }

    @Override
    public void onPrompt(PlayerSession session, ServerMessage.Prompt prompt) {
        client.scheduleAfter(1000, () -> session.submitAnswer(prompt.question(), "é"));
    }

    @Override
    public void onReceipt(ServerMessage.Receipt receipt) {
        events.add("receipt " + receipt.question());
    }

    @Override
    public void onSessionEnd(int closeCode, String reason) {
        events.add("session end " + closeCode + " " + reason);
    }

    @Override
    public void onOpen() {
        events.add("open");
    }

    @Override
    public void onMessage(ServerMessage message) {}

    @Override
    public void onClose(int closeCode) {
        events.add("close " + closeCode);
    }

    private void startServerAndClient(Transport transport, String certificateHost) throws IOException {
        HeldCertificate certificate = new HeldCertificate.Builder()
                .addSubjectAlternativeName(certificateHost)
                .build();
        HandshakeCertificates tls = new HandshakeCertificates.Builder()
                .heldCertificate(certificate)
                .addTrustedCertificate(certificate.certificate())
                .build();
        server.useHttps(tls.sslSocketFactory(), false);
        server.start(InetAddress.getLoopbackAddress(), 0);
        endpoint = "wss://127.0.0.1:" + server.getPort() + "/v1/play";
        if (transport == Transport.NETTY) {
            PlayerClient nettyClient = new PlayerClient();
            nettyClient
                    .getConnector()
                    .setSslContext(SslContextBuilder.forClient()
                            .trustManager(certificate.certificate())
                            .build());
            client = nettyClient;
        } else {
            client = new OkHttpPlayerClient(new OkHttpClient.Builder()
                    .sslSocketFactory(tls.sslSocketFactory(), tls.trustManager())
                    .build());
        }
    }

    private void enqueueClose(int closeCode) {
        server.enqueue(new MockResponse().withWebSocketUpgrade(new WebSocketListener() {
            @Override
            public void onMessage(WebSocket socket, String text) {
                socket.close(closeCode, "banned");
            }

            @Override
            public void onClosing(WebSocket socket, int clientCloseCode, String reason) {
                socket.close(clientCloseCode, null);
            }
        }));
    }

    private static void sendMessage(WebSocket socket, ServerMessage message) {
        socket.send(new String(ServerMessageCodec.encode(message), UTF_8));
    }
}
