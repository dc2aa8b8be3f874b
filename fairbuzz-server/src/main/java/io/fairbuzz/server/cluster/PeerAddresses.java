package io.fairbuzz.server.cluster;

import io.fairbuzz.server.config.ClusterConfig;
import io.fairbuzz.server.config.HostPort;
import io.fairbuzz.server.config.Seed;
import io.fairbuzz.server.transport.AddressResolver;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Resolves node IDs. Configured addresses override the cached map, so that the control group can form after all its
 * members have changed address.
 */
public final class PeerAddresses implements AddressResolver {
    private final ClusterView view;
    private final Map<String, HostPort> configuredAddresses = new HashMap<>();
    /** Addresses from heartbeats, for nodes that the cached map lacks. */
    private final Map<String, HostPort> reportedAddresses = new ConcurrentHashMap<>();

    /** {@code routes} override {@code seeds}. */
    public PeerAddresses(ClusterView view, List<Seed> seeds, Map<String, HostPort> routes) {
        this.view = view;
        seeds.forEach(seed -> configuredAddresses.put(seed.nodeId(), seed.peerAddress()));
        configuredAddresses.putAll(routes);
    }

    void reportAddress(String nodeId, HostPort address) {
        if (reportedAddresses.size() >= ClusterConfig.MAX_NODE_COUNT) {
            reportedAddresses.clear();
        }
        reportedAddresses.put(nodeId, address);
    }

    @Override
    public @Nullable InetSocketAddress findAddress(String nodeId) {
        HostPort address = configuredAddresses.get(nodeId);
        if (address == null) {
            Member member = view.findMember(nodeId);
            address = member != null ? member.peerAddress() : reportedAddresses.get(nodeId);
        }
        return address == null ? null : address.toUnresolvedAddress();
    }
}
