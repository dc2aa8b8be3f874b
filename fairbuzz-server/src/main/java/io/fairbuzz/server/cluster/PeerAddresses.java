package io.fairbuzz.server.cluster;

import io.fairbuzz.server.cluster.map.ClusterView;
import io.fairbuzz.server.cluster.map.Member;
import io.fairbuzz.server.config.ClusterConfig;
import io.fairbuzz.server.config.HostPort;
import io.fairbuzz.server.config.Seed;
import io.fairbuzz.server.transport.AddressResolver;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Resolves node IDs. If a seed and the cached map disagree, connection attempts alternate between them: the map is stale
 * after all control members have changed address, and the seed after one has. They also try a member's unregistered
 * address while the control group has no leader, because the election may need that member.
 */
public final class PeerAddresses implements AddressResolver {
    private static final Duration UNREGISTERED_ADDRESS_LIFETIME = Duration.ofSeconds(10);

    /** Exceeds the interval of a running node's heartbeats, so that a second process with its ID is never dialed beside it. */
    private static final Duration MIN_UNREGISTERED_DURATION = Duration.ofSeconds(5);

    /** No heartbeat has come from another address between the two times. */
    private record UnregisteredAddress(HostPort address, long firstNanos, long lastNanos) {
        boolean isExpired(long nowNanos) {
            return nowNanos - lastNanos >= UNREGISTERED_ADDRESS_LIFETIME.toNanos();
        }
    }

    private final ClusterView view;
    private final Map<String, UnregisteredAddress> unregisteredAddresses = new ConcurrentHashMap<>();
    private final Map<String, HostPort> seedAddresses = new HashMap<>();
    private final Map<String, HostPort> routes;
    private final Map<String, HostPort> lastDialedAddresses = new ConcurrentHashMap<>();
    /** Addresses from heartbeats, for nodes that the cached map lacks. */
    private final Map<String, HostPort> reportedAddresses = new ConcurrentHashMap<>();

    /** {@code routes} override {@code seeds} and the map. */
    public PeerAddresses(ClusterView view, List<Seed> seeds, Map<String, HostPort> routes) {
        this.view = view;
        seeds.forEach(seed -> seedAddresses.put(seed.nodeId(), seed.peerAddress()));
        this.routes = Map.copyOf(routes);
    }

    void reportAddress(String nodeId, HostPort address) {
        if (reportedAddresses.size() >= ClusterConfig.MAX_NODE_COUNT) {
            reportedAddresses.clear();
        }
        reportedAddresses.put(nodeId, address);
    }

    /** Takes the address of a heartbeat. With a control leader, only the map may move a node ID to another process. */
    void recordHeartbeatAddress(String nodeId, HostPort address, boolean hasControlLeader, long nowNanos) {
        Member member = view.findMember(nodeId);
        if (hasControlLeader || member == null || member.peerAddress().equals(address)) {
            unregisteredAddresses.remove(nodeId);
        } else {
            unregisteredAddresses.merge(
                    nodeId,
                    new UnregisteredAddress(address, nowNanos, nowNanos),
                    (known, first) -> known.address().equals(address) && !known.isExpired(nowNanos)
                            ? new UnregisteredAddress(address, known.firstNanos(), nowNanos)
                            : first);
        }
    }

    @Override
    public @Nullable InetSocketAddress findAddress(String nodeId) {
        HostPort address = routes.containsKey(nodeId) ? routes.get(nodeId) : selectAddress(nodeId);
        return address == null ? null : address.toUnresolvedAddress();
    }

    private @Nullable HostPort selectAddress(String nodeId) {
        HostPort seedAddress = seedAddresses.get(nodeId);
        Member member = view.findMember(nodeId);
        if (member == null) {
            return seedAddress != null ? seedAddress : reportedAddresses.get(nodeId);
        }
        List<HostPort> candidates = Stream.of(seedAddress, member.peerAddress(), findUnregisteredAddress(nodeId))
                .filter(Objects::nonNull)
                .distinct()
                .toList();
        return lastDialedAddresses.compute(
                nodeId,
                (_, last) -> candidates.get(last == null ? 0 : (candidates.indexOf(last) + 1) % candidates.size()));
    }

    private @Nullable HostPort findUnregisteredAddress(String nodeId) {
        UnregisteredAddress entry = unregisteredAddresses.get(nodeId);
        return entry != null
                        && !entry.isExpired(System.nanoTime())
                        && entry.lastNanos() - entry.firstNanos() >= MIN_UNREGISTERED_DURATION.toNanos()
                ? entry.address()
                : null;
    }
}
