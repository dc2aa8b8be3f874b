package io.fairbuzz.server.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fairbuzz.server.transport.TransportException.Reason;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NettyNodeTransportTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(20);
    private static final CertificateAuthority AUTHORITY = CertificateAuthority.generate();
    private static final byte[] PAYLOAD = {1, 2, 3};

    private final Map<String, InetSocketAddress> addresses = new ConcurrentHashMap<>();
    private final List<NodeTransport> transports = new ArrayList<>();
    private final BlockingQueue<String> disconnects = new LinkedBlockingQueue<>();
    private NodeTransport client;
    private NodeTransport server;

    @TempDir
    Path directory;

    @BeforeEach
    void startNodes() throws IOException {
        client = startNode(AUTHORITY.issue("client"));
        server = startNode(AUTHORITY.issue("server"));
    }

    @AfterEach
    void closeNodes() {
        transports.forEach(NodeTransport::close);
    }

    private NodeTransport startNode(NodeCredentials credentials) throws IOException {
        NettyNodeTransport transport =
                new NettyNodeTransport(credentials, addresses::get, null, new SimpleMeterRegistry());
        transports.add(transport);
        transport.addDisconnectListener(disconnects::add);
        transport.registerRequestHandler(MessageType.CONTROL, (from, _) -> completedFuture(from.getBytes(UTF_8)));
        addresses.put(
                credentials.getNodeId(), transport.listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0)));
        return transport;
    }

    private CompletableFuture<byte[]> sendRequest(String nodeId, MessageType type) {
        return client.request(nodeId, type, PAYLOAD, TIMEOUT);
    }

    private static TransportException awaitFailure(CompletableFuture<byte[]> response) {
        Throwable error = response.handle((_, failure) -> failure).join();
        assertThat(error).isInstanceOf(TransportException.class);
        return (TransportException) error;
    }

    @ParameterizedTest
    @ValueSource(strings = {"server", "client"})
    void deliversMessagesInOrder(String nodeId) throws Exception {
        BlockingQueue<Integer> received = new LinkedBlockingQueue<>();
        for (NodeTransport transport : transports) {
            transport.registerMessageHandler(
                    MessageType.CONTROL,
                    (_, payload) -> received.add(ByteBuffer.wrap(payload).getInt()));
        }
        for (int index = 0; index < 2_000; index++) {
            client.send(
                    nodeId,
                    MessageType.CONTROL,
                    ByteBuffer.allocate(4 + index).putInt(index).array());
        }
        for (int index = 0; index < 2_000; index++) {
            assertThat(received.poll(20, SECONDS)).isEqualTo(index);
        }
    }

    @Test
    void closesTheOldestUnfinishedHandshakeAndKeepsAcceptingPeers() throws IOException {
        assertThat(sendRequest("server", MessageType.CONTROL)).succeedsWithin(TIMEOUT);
        InetSocketAddress address = addresses.get("server");
        List<Socket> idleSockets = new ArrayList<>();
        try {
            while (idleSockets.size() <= NettyNodeTransport.computeMaxHandshakeCount()) {
                idleSockets.add(new Socket(address.getAddress(), address.getPort()));
            }
            idleSockets.getFirst().setSoTimeout(5_000); // Below the handshake timeout.

            assertThat(idleSockets.getFirst().getInputStream().read()).isEqualTo(-1);
            assertThat(startNode(AUTHORITY.issue("joiner")).request("server", MessageType.CONTROL, PAYLOAD, TIMEOUT))
                    .succeedsWithin(TIMEOUT);
            assertThat(disconnects).isEmpty();
        } finally {
            for (Socket socket : idleSockets) {
                socket.close();
            }
        }
    }

    @Test
    void identifiesTheSenderOfARequestToAnUnresolvedSeedAddress() {
        InetSocketAddress seed = InetSocketAddress.createUnresolved(
                "127.0.0.1", addresses.get("server").getPort());

        assertThat(client.requestAddress(seed, MessageType.CONTROL, PAYLOAD, TIMEOUT)
                        .join())
                .asString(UTF_8)
                .isEqualTo("client");
    }

    @Test
    void blockedBulkThreadDoesNotDelayOtherRequests() {
        CompletableFuture<Void> bulkStarted = new CompletableFuture<>();
        CompletableFuture<Void> bulkReleased = new CompletableFuture<>();
        server.registerRequestHandler(MessageType.HOST_READ, (_, payload) -> {
            bulkStarted.complete(null);
            bulkReleased.join();
            return completedFuture(payload);
        });
        byte[] largePayload = new byte[8 << 20];
        new Random(1).nextBytes(largePayload);
        CompletableFuture<byte[]> bulkResponse = client.request("server", MessageType.HOST_READ, largePayload, TIMEOUT);
        assertThat(bulkStarted).succeedsWithin(TIMEOUT);

        assertThat(sendRequest("server", MessageType.CONTROL)).succeedsWithin(TIMEOUT);

        bulkReleased.complete(null);
        assertThat(bulkResponse.join()).isEqualTo(largePayload);
    }

    @ParameterizedTest
    @ValueSource(strings = {"server", "client"})
    void distinguishesMissingHandlerFailedHandlerAndTimeout(String nodeId) {
        for (NodeTransport transport : transports) {
            transport.registerRequestHandler(MessageType.HOST_REQUEST, (_, _) -> new CompletableFuture<>());
            transport.registerRequestHandler(MessageType.ADMIN, (_, _) -> {
                throw new IllegalStateException("expected failure");
            });
        }

        assertThat(awaitFailure(sendRequest(nodeId, MessageType.RAFT)).getReason())
                .isEqualTo(Reason.NOT_DELIVERED);
        assertThat(awaitFailure(sendRequest(nodeId, MessageType.ADMIN))).hasMessage("expected failure");
        assertThat(awaitFailure(client.request(nodeId, MessageType.HOST_REQUEST, PAYLOAD, Duration.ofMillis(20)))
                        .getReason())
                .isEqualTo(Reason.TIMEOUT);
    }

    @Test
    void reportsStoppedNodeAndReconnectsToItsNewAddress() throws Exception {
        sendRequest("server", MessageType.CONTROL).join();
        server.close();

        assertThat(disconnects.poll(20, SECONDS)).isEqualTo("server");
        assertThat(awaitFailure(sendRequest("server", MessageType.CONTROL)).getReason())
                .isEqualTo(Reason.CONNECTION_REFUSED);
        assertThat(client.hasUnresponsivePeer()).isFalse();

        startNode(AUTHORITY.issue("server"));
        assertThat(sendRequest("server", MessageType.CONTROL)).succeedsWithin(TIMEOUT);
    }

    @Test
    void refusesUnknownNodeWrongNodeAndForeignServer() throws IOException {
        addresses.put("other", addresses.get("server"));
        startNode(CertificateAuthority.generate().issue("foreign"));

        assertThat(awaitFailure(sendRequest("unknown", MessageType.CONTROL)))
                .hasMessageContaining("address is unknown");
        assertThat(awaitFailure(sendRequest("other", MessageType.CONTROL)))
                .hasMessageContaining("certificate of nodeId=server");
        assertThat(awaitFailure(sendRequest("foreign", MessageType.CONTROL)))
                .hasMessageContaining("not issued by this node's ca.crt");
    }

    @ParameterizedTest
    @ValueSource(strings = {"trusted", "foreign", "none"})
    void servesOnlyClientsWithACertificateOfItsAuthority(String certificateKind) throws IOException {
        AUTHORITY.issue("trusted").save(directory.resolve("trusted"));
        CertificateAuthority.generate().issue("foreign").save(directory.resolve("foreign"));
        SslContextBuilder builder = SslContextBuilder.forClient()
                .endpointIdentificationAlgorithm(null)
                .trustManager(directory.resolve("trusted/ca.crt").toFile());
        Path keys = directory.resolve(certificateKind);
        if (Files.exists(keys)) {
            builder.keyManager(
                    keys.resolve("node.crt").toFile(), keys.resolve("node.key").toFile());
        }
        Connector connector = new Connector(builder.build(), addresses::get, null);
        TransportLoop loop = new TransportLoop(
                false,
                connector,
                new Handshaker(ProtocolVersions.SUPPORTED),
                new HandlerRegistry(),
                TIMEOUT,
                new SimpleMeterRegistry());
        CompletableFuture<byte[]> response = new CompletableFuture<>();

        loop.sendRequest(
                new Destination.Node("server"),
                new Frame(Frame.REQUEST, MessageType.CONTROL.getCode(), 1),
                response,
                TIMEOUT);
        boolean served = response.handle((_, error) -> error == null).join();
        loop.close();

        assertThat(served).isEqualTo(certificateKind.equals("trusted"));
    }

    @Test
    void connectsFromTheSourceAddress() throws IOException {
        InetAddress source = InetAddress.ofLiteral("127.0.0.9");
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                NodeTransport transport = new NettyNodeTransport(
                        AUTHORITY.issue("bound"),
                        _ -> (InetSocketAddress) listener.getLocalSocketAddress(),
                        source,
                        new SimpleMeterRegistry())) {
            transport.send("listener", MessageType.CONTROL, PAYLOAD);
            listener.setSoTimeout(20_000);
            try (Socket accepted = listener.accept()) {
                assertThat(accepted.getInetAddress()).isEqualTo(source);
            }
        }
    }

    @Test
    void savedCredentialsArePrivateAndWorkAfterLoading() throws IOException {
        AUTHORITY.save(directory);
        CertificateAuthority.load(directory).issue("loaded").save(directory);
        startNode(NodeCredentials.load(directory));

        assertThat(sendRequest("loaded", MessageType.CONTROL)).succeedsWithin(TIMEOUT);
        assertThat(Files.getPosixFilePermissions(directory.resolve("ca.key")))
                .isEqualTo(PosixFilePermissions.fromString("rw-------"));

        Files.writeString(directory.resolve("node.key"), "not a key");
        assertThatThrownBy(() -> NodeCredentials.load(directory)).hasMessageContaining("node.key is not");
    }

    @Test
    @Tag("slow")
    void replacesASilentConnection() {
        CompletableFuture<Void> resumed = new CompletableFuture<>();
        server.registerMessageHandler(MessageType.CONTROL, (_, _) -> resumed.join());
        client.send("server", MessageType.CONTROL, PAYLOAD);

        assertThat(awaitFailure(sendRequest("server", MessageType.CONTROL))).hasMessageContaining("no acknowledgement");
        assertThat(client.hasUnresponsivePeer()).isTrue();

        resumed.complete(null);
        assertThat(sendRequest("server", MessageType.CONTROL)).succeedsWithin(TIMEOUT);
        assertThat(client.hasUnresponsivePeer()).isFalse();
    }

    @Test
    @Tag("slow")
    void keepsAConnectionDuringALongRequestAndClosesItSilentlyWhenIdle() throws Exception {
        MeterRegistry meters = new SimpleMeterRegistry();
        NodeTransport transport = new NettyNodeTransport(
                AUTHORITY.issue("idle"),
                addresses::get,
                null,
                meters,
                Duration.ofSeconds(1),
                ProtocolVersions.SUPPORTED);
        transports.add(transport);
        transport.addDisconnectListener(disconnects::add);
        server.registerRequestHandler(
                MessageType.ADMIN,
                (_, payload) -> new CompletableFuture<byte[]>().completeOnTimeout(payload, 5, SECONDS));

        assertThat(transport.request("server", MessageType.ADMIN, PAYLOAD, TIMEOUT))
                .succeedsWithin(TIMEOUT);
        assertThat(countConnections(meters)).isEqualTo(1);

        assertThat(disconnects.poll(3, SECONDS)).isNull();
        assertThat(countConnections(meters)).isZero();
    }

    private static double countConnections(MeterRegistry meters) {
        return meters.get("fairbuzz.transport.connections")
                .tag("class", "priority")
                .gauge()
                .value();
    }
}
