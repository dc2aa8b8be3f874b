package io.fairbuzz.server.api;

import io.fairbuzz.protocol.cluster.ClusterStatus;
import io.fairbuzz.server.cluster.StaticCluster;
import io.fairbuzz.server.cluster.map.Member;
import io.fairbuzz.server.config.HostPort;
import io.fairbuzz.server.transport.MessageType;
import io.fairbuzz.server.transport.NodeTransport;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** A cluster map with one shard for each node, whose control leader can be switched off. */
final class FakeCluster extends StaticCluster {
    volatile boolean hasControlLeader = true;
    volatile boolean isClaimedByOtherCluster;

    private final Map<String, NodeTransport.RequestHandler> handlers = new ConcurrentHashMap<>();

    FakeCluster(int nodeCount) {
        for (int shard = 0; shard < nodeCount; shard++) {
            putNode("n" + shard, true);
            addShard(
                    shard,
                    IntStream.range(shard, shard + 3)
                            .mapToObj(index -> "n" + index % nodeCount)
                            .toList());
        }
    }

    void putNode(String nodeId, boolean live) {
        putMember(new Member(nodeId, "http://" + nodeId, new HostPort(nodeId, 1), nodeId, "zone", live, false));
    }

    @Override
    public CompletableFuture<ClusterStatus> getStatus() {
        return CompletableFuture.completedFuture(new ClusterStatus(
                "fake",
                2,
                true,
                false,
                null,
                1,
                3,
                hasControlLeader ? "n0" : null,
                List.of("n0"),
                List.of(new ClusterStatus.NodeStatus(
                        "n0", "http://n0", "n0", "zone", "up", 1, 1, 0, 1L, 2L, 0, 12, 100)),
                List.of(new ClusterStatus.ShardStatus(
                        0, "healthy", "n0", false, 0, List.of(new ClusterStatus.ReplicaStatus("n0", "leader", 0L)))),
                List.of()));
    }

    @Override
    public CompletableFuture<Void> confirmMap() {
        return hasControlLeader
                ? CompletableFuture.completedFuture(null)
                : CompletableFuture.failedFuture(new TimeoutException());
    }

    /** Returns a transport that supports requests only, and serves them on the calling thread. */
    NodeTransport createTransport(String localNodeId) {
        return new NodeTransport() {
            @Override
            public String getLocalNodeId() {
                return localNodeId;
            }

            @Override
            public boolean isClaimedByOtherCluster() {
                return isClaimedByOtherCluster;
            }

            @Override
            public CompletableFuture<byte[]> request(
                    String nodeId, MessageType type, byte[] payload, Duration timeout) {
                return handlers.containsKey(nodeId)
                        ? handlers.get(nodeId).handleRequest(localNodeId, payload)
                        : CompletableFuture.failedFuture(new IOException(nodeId + " is unreachable"));
            }

            @Override
            public void registerRequestHandler(MessageType type, RequestHandler handler) {
                handlers.put(localNodeId, handler);
            }

            @Override
            public void send(String nodeId, MessageType type, byte[] payload) {
                throw new UnsupportedOperationException();
            }

            @Override
            public CompletableFuture<byte[]> requestAddress(
                    InetSocketAddress address, MessageType type, byte[] payload, Duration timeout) {
                throw new UnsupportedOperationException();
            }

            @Override
            public void registerMessageHandler(MessageType type, MessageHandler handler) {}

            @Override
            public void addDisconnectListener(Consumer<String> listener) {}

            @Override
            public void close() {}
        };
    }
}
