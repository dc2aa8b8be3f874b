package io.fairbuzz.loadtest.faults;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;

/**
 * Partitions a local cluster, or delays its traffic, without root. Each node has one {@link TcpProxy} in front of its peer port, and dials from a loopback address of its own, by which the proxies identify it.
 */
public final class PeerNetwork implements Closeable {
    /** The local launcher assigns each node's peer port directly after its HTTP port. */
    private static final int PEER_PORT_OFFSET = 1;

    private static final int ADDRESSES_PER_SUBNET = 250;

    /** Every node may dial every other on two lanes, and a proxied connection has two sockets. */
    private static final int SOCKETS_PER_PEER = 4;

    private static final int MAX_SOCKETS_PER_PROCESS = 10_000;

    private final List<NodeProcess> nodes;
    private final List<ProxyProcess> processes = new ArrayList<>();

    /** Starts the proxies and adds them to each node's command line. They take effect at the node's next restart. */
    public PeerNetwork(List<NodeProcess> nodes, Regions regions) throws IOException {
        this.nodes = List.copyOf(nodes);
        List<Integer> ports = nodes.stream().map(PeerNetwork::getPeerPort).toList();
        int proxiesPerProcess = Math.ceilDiv(MAX_SOCKETS_PER_PROCESS, SOCKETS_PER_PEER * Math.max(1, nodes.size()));
        for (int start = 0; start < ports.size(); start += proxiesPerProcess) {
            processes.add(new ProxyProcess(
                    regions, start, ports.subList(start, Math.min(ports.size(), start + proxiesPerProcess))));
        }
        List<String> proxyAddresses = processes.stream()
                .flatMap(process -> process.getAddresses().stream())
                .toList();
        for (NodeProcess source : nodes) {
            List<String> command = new ArrayList<>(source.getCommand());
            command.addAll(List.of("--set", "peer.source_address=" + getSourceAddress(source)));
            for (int index = 0; index < nodes.size(); index++) {
                if (nodes.get(index) != source) {
                    command.addAll(
                            List.of("--peer-route", nodes.get(index).getNodeId() + "=" + proxyAddresses.get(index)));
                }
            }
            source.setCommand(command);
        }
    }

    /** Blocks all traffic between {@code node} and the other nodes. */
    public void isolateNode(NodeProcess node) {
        processes.forEach(process -> process.setBlocked(getPeerPort(node), getSourceAddress(node), true));
    }

    /** Undoes one {@link #isolateNode}. */
    public void reconnectNode(NodeProcess node) {
        processes.forEach(process -> process.setBlocked(getPeerPort(node), getSourceAddress(node), false));
    }

    @Override
    public void close() throws IOException {
        processes.forEach(ProxyProcess::close);
    }

    private static int getPeerPort(NodeProcess node) {
        return node.getHttpUrl().getPort() + PEER_PORT_OFFSET;
    }

    /** The inverse of {@link #getSourceAddress}. */
    static int parseNodeIndex(InetAddress sourceAddress) {
        byte[] bytes = sourceAddress.getAddress();
        return Byte.toUnsignedInt(bytes[2]) * ADDRESSES_PER_SUBNET + Byte.toUnsignedInt(bytes[3]) - 1;
    }

    private String getSourceAddress(NodeProcess node) {
        int index = nodes.indexOf(node);
        return "127.1." + index / ADDRESSES_PER_SUBNET + "." + (1 + index % ADDRESSES_PER_SUBNET);
    }
}
