package io.fairbuzz.loadtest.faults;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Partitions a local cluster without root: each node dials each peer through a {@link TcpProxy} of its own. */
public final class PeerNetwork implements Closeable {
    /** The local launcher assigns each node's peer port directly after its HTTP port. */
    private static final int PEER_PORT_OFFSET = 1;

    private record Route(NodeProcess source, NodeProcess target, TcpProxy proxy) {
        boolean hasEndpoint(NodeProcess node) {
            return source == node || target == node;
        }
    }

    private final List<Route> routes = new ArrayList<>();

    /** Starts the proxies and adds them to each node's command line. They take effect at the node's next restart. */
    public PeerNetwork(List<NodeProcess> nodes) throws IOException {
        for (NodeProcess source : nodes) {
            List<String> command = new ArrayList<>(source.getCommand());
            for (NodeProcess target : nodes) {
                if (target != source) {
                    TcpProxy proxy = new TcpProxy(target.getHttpUrl().getPort() + PEER_PORT_OFFSET);
                    routes.add(new Route(source, target, proxy));
                    command.addAll(List.of("--peer-route", target.getNodeId() + "=" + proxy.getAddress()));
                }
            }
            source.setCommand(command);
        }
    }

    /** Blocks all traffic between {@code node} and the other nodes. */
    public void isolateNode(NodeProcess node) {
        findProxies(node).forEach(TcpProxy::block);
    }

    /** Undoes one {@link #isolateNode}. */
    public void reconnectNode(NodeProcess node) {
        findProxies(node).forEach(TcpProxy::unblock);
    }

    private Stream<TcpProxy> findProxies(NodeProcess node) {
        return routes.stream().filter(route -> route.hasEndpoint(node)).map(Route::proxy);
    }

    @Override
    public void close() throws IOException {
        for (Route route : routes) {
            route.proxy().close();
        }
    }
}
