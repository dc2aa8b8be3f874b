package io.fairbuzz.server.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fairbuzz.server.replication.replica.TestGroup;
import io.fairbuzz.server.transport.TransportException.Reason;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HandshakeTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(20);
    private static final CertificateAuthority AUTHORITY = CertificateAuthority.generate();

    private final Map<String, InetSocketAddress> addresses = new ConcurrentHashMap<>();
    private final List<NodeTransport> transports = new ArrayList<>();
    private final List<MessageType> handledTypes = new CopyOnWriteArrayList<>();

    @AfterEach
    void closeNodes() {
        transports.forEach(NodeTransport::close);
    }

    @Test
    void nodesOfDifferentClustersExchangeNothing() throws IOException {
        NodeTransport client = startNode("client", "one");
        NodeTransport server = startNode("server", "two");
        assertThat(server.isClaimedByOtherCluster()).isFalse();

        for (MessageType type : List.of(MessageType.CONTROL, MessageType.RAFT, MessageType.RAFT_SNAPSHOT)) {
            client.send("server", type, new byte[1]);
            TransportException failure = findFailure(client, type);
            assertThat(failure).hasMessageContainingAll("node server", "cluster one", "cluster two");
            assertThat(failure.getReason()).isEqualTo(Reason.OTHER_CLUSTER);
        }
        assertThat(handledTypes).isEmpty();
        assertThat(server.isClaimedByOtherCluster()).isTrue();
        assertThat(client.isClaimedByOtherCluster()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"'', one", "one, ''"})
    void nodeWithoutAClusterIdExchangesOnlyHeartbeatsWithAMember(String clientClusterId, String serverClusterId)
            throws IOException {
        NodeTransport client = startNode("client", clientClusterId);
        startNode("server", serverClusterId);

        client.send("server", MessageType.GATEWAY_TO_SHARD, new byte[1]);
        assertThat(findFailure(client, MessageType.RAFT)).hasMessageContaining("have not joined the same cluster");
        assertThat(findFailure(client, MessageType.CONTROL)).isNull();
        assertThat(handledTypes).containsExactly(MessageType.CONTROL);
    }

    @Test
    void connectionOfTwoNewNodesEndsWhenOneJoinsACluster() throws IOException {
        NettyNodeTransport client = startNode("client", "");
        startNode("server", "");
        assertThat(findFailure(client, MessageType.RAFT)).isNull();

        client.setClusterId("one");

        assertThat(findFailure(client, MessageType.RAFT)).hasMessageContaining("have not joined the same cluster");
    }

    @ParameterizedTest
    @CsvSource({"2, 3, 2", "3, 2, 2", "3, 4, 3"})
    void bothEndsUseTheHighestCommonVersion(int clientMax, int serverMax, int expectedVersion) throws IOException {
        NodeTransport client = startNode(AUTHORITY.issue("client"), "one", new ProtocolVersions(2, clientMax));
        NodeTransport server = startNode(AUTHORITY.issue("server"), "one", new ProtocolVersions(2, serverMax));

        assertThat(findFailure(client, MessageType.RAFT)).isNull();
        assertThat(client.getProtocolVersion("server")).isEqualTo(expectedVersion);
        assertThat(server.getProtocolVersion("client")).isEqualTo(expectedVersion);
    }

    @Test
    void nodesWithoutACommonVersionExchangeNothing() throws IOException {
        NodeTransport client = startNode(AUTHORITY.issue("client"), "one", new ProtocolVersions(2, 2));
        startNode(AUTHORITY.issue("server"), "one", new ProtocolVersions(3, 4));

        assertThat(findFailure(client, MessageType.RAFT))
                .hasMessageContaining(
                        "node server supports protocol versions 3 to 4, but this node supports protocol version 2");
        assertThat(handledTypes).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"client", "server"})
    void replacedProcessExchangesHeartbeatsButNoReplicationMessage(String replacedNodeId) throws IOException {
        Set<String> replacedProcesses = ConcurrentHashMap.newKeySet();
        NettyNodeTransport client = startNode("client", "one");
        for (NettyNodeTransport transport : List.of(client, startNode("server", "one"))) {
            transport.setProcessCheck(
                    transport.getLocalNodeId() + ":1",
                    (nodeId, address) -> !replacedProcesses.contains(nodeId + "@" + address));
        }
        assertThat(findFailure(client, MessageType.RAFT)).isNull();

        replacedProcesses.add(replacedNodeId + "@" + replacedNodeId + ":1");

        for (MessageType type : List.of(MessageType.RAFT, MessageType.RAFT_SNAPSHOT, MessageType.RAFT_RECOVERY)) {
            assertThat(findFailure(client, type)).hasMessageContaining("does not register address=" + replacedNodeId);
        }
        assertThat(findFailure(client, MessageType.CONTROL)).isNull();
    }

    @Test
    void connectionToAReplacedProcessEndsSoThatItsSuccessorIsDialed() throws IOException {
        NettyNodeTransport client = startNode("client", "one");
        client.setProcessCheck("client:1", new AddressCheck() {
            @Override
            public boolean isCurrentProcess(String nodeId, String address) {
                return address.equals("second:1");
            }

            @Override
            public boolean isReplaced(String nodeId, String address) {
                return !isCurrentProcess(nodeId, address);
            }
        });
        startNode("server", "one").setProcessCheck("first:1", (_, _) -> true);
        assertThat(findFailure(client, MessageType.RAFT)).isNotNull();

        startNode("server", "one").setProcessCheck("second:1", (_, _) -> true);

        TestGroup.waitUntil("the successor answers", () -> findFailure(client, MessageType.RAFT) == null);
    }

    @Test
    void helloOfTheFirstReleaseIsRefused() throws IOException {
        Hello hello = Hello.decode(new Frame(Frame.HELLO, 1, 7));

        assertThatThrownBy(() -> new Handshaker(ProtocolVersions.SUPPORTED).acceptPeer("n1", hello))
                .hasMessageContainingAll("node n1 supports protocol version 1,", "CHANGELOG.md");
    }

    private NettyNodeTransport startNode(String nodeId, String clusterId) throws IOException {
        return startNode(AUTHORITY.issue(nodeId), clusterId, ProtocolVersions.SUPPORTED);
    }

    private NettyNodeTransport startNode(NodeCredentials credentials, String clusterId, ProtocolVersions versions)
            throws IOException {
        NettyNodeTransport transport =
                new NettyNodeTransport(credentials, addresses::get, null, new SimpleMeterRegistry(), TIMEOUT, versions);
        transports.add(transport);
        transport.setClusterId(clusterId);
        for (MessageType type : MessageType.values()) {
            transport.registerMessageHandler(type, (_, _) -> handledTypes.add(type));
            transport.registerRequestHandler(type, (_, payload) -> {
                handledTypes.add(type);
                return CompletableFuture.completedFuture(payload);
            });
        }
        addresses.put(
                credentials.getNodeId(), transport.listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0)));
        return transport;
    }

    private static TransportException findFailure(NodeTransport client, MessageType type) {
        return client.request("server", type, new byte[1], TIMEOUT)
                .handle((_, failure) -> (TransportException) failure)
                .join();
    }
}
