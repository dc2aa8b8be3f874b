package io.fairbuzz.loadtest.faults;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Partitions a local cluster without root. Each node has one {@link TcpProxy} in front of its peer port, and dials from a loopback address of its own, by which the proxies identify it.
 */
public final class PeerNetwork implements Closeable {
    /** The local launcher assigns each node's peer port directly after its HTTP port. */
    private static final int PEER_PORT_OFFSET = 1;

    private static final int ADDRESSES_PER_SUBNET = 250;

    private record Peer(InetAddress sourceAddress, TcpProxy proxy) {}

    private final Map<NodeProcess, Peer> peers = new LinkedHashMap<>();

    /** Starts the proxies and adds them to each node's command line. They take effect at the node's next restart. */
    public PeerNetwork(List<NodeProcess> nodes) throws IOException {
        for (NodeProcess node : nodes) {
            String address =
                    "127.1." + peers.size() / ADDRESSES_PER_SUBNET + "." + (1 + peers.size() % ADDRESSES_PER_SUBNET);
            peers.put(
                    node,
                    new Peer(
                            InetAddress.ofLiteral(address),
                            new TcpProxy(node.getHttpUrl().getPort() + PEER_PORT_OFFSET)));
        }
        peers.forEach((source, peer) -> {
            List<String> command = new ArrayList<>(source.getCommand());
            command.addAll(List.of(
                    "--set", "peer.source_address=" + peer.sourceAddress().getHostAddress()));
            peers.forEach((target, other) -> {
                if (target != source) {
                    command.addAll(List.of(
                            "--peer-route",
                            target.getNodeId() + "=" + other.proxy().getAddress()));
                }
            });
            source.setCommand(command);
        });
    }

    /** Blocks all traffic between {@code node} and the other nodes. */
    public void isolateNode(NodeProcess node) {
        Peer isolated = Objects.requireNonNull(peers.get(node));
        isolated.proxy().block();
        peers.values().forEach(peer -> peer.proxy().blockSource(isolated.sourceAddress()));
    }

    /** Undoes one {@link #isolateNode}. */
    public void reconnectNode(NodeProcess node) {
        Peer isolated = Objects.requireNonNull(peers.get(node));
        isolated.proxy().unblock();
        peers.values().forEach(peer -> peer.proxy().unblockSource(isolated.sourceAddress()));
    }

    @Override
    public void close() throws IOException {
        for (Peer peer : peers.values()) {
            peer.proxy().close();
        }
    }
}
