package io.fairbuzz.server.cluster;

import io.fairbuzz.core.codec.NodeProtocol;
import io.fairbuzz.server.cluster.map.ClusterView;
import io.fairbuzz.server.cluster.map.Member;
import io.fairbuzz.server.config.ClusterConfig;
import io.fairbuzz.server.config.HostPort;
import io.fairbuzz.server.config.Seed;
import io.fairbuzz.server.transport.AddressCheck;
import io.fairbuzz.server.transport.AddressResolver;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Resolves node IDs. If a seed and the cached map disagree, connection attempts alternate between them: the map is stale
 * after all control members have changed address, and the seed after one has. They also try, and accept, a member's unregistered
 * address while the control group has no leader, because the election may need that member. Neither applies while a process answers
 * at the registered address.
 */
public final class PeerAddresses implements AddressResolver, AddressCheck {
    /** Exceeds the interval of a running node's heartbeats, so that a second process with its ID is never accepted beside it. */
    private static final Duration MIN_UNREGISTERED_DURATION = Duration.ofSeconds(5);

    private static final Duration MAX_HEARTBEAT_GAP = Duration.ofSeconds(10);

    /** Outlasts the registration, which needs that member's acknowledgements while its heartbeats go only to the new leader. */
    private static final Duration ACCEPTED_ADDRESS_LIFETIME = Duration.ofMinutes(1);

    /** Spans several probes. */
    private static final Duration PROBE_RESULT_LIFETIME = Duration.ofSeconds(3);

    private record ProbeResult(HostPort address, long nanos) {}

    /** Between the two times, every heartbeat of a member has stated {@code address} in place of {@code registeredAddress}. */
    private record UnregisteredAddress(HostPort address, HostPort registeredAddress, long firstNanos, long lastNanos) {
        boolean isAccepted() {
            return lastNanos - firstNanos >= MIN_UNREGISTERED_DURATION.toNanos();
        }

        boolean isValid(Member member, long nowNanos) {
            return registeredAddress.equals(member.peerAddress())
                    && nowNanos - lastNanos < (isAccepted() ? ACCEPTED_ADDRESS_LIFETIME : MAX_HEARTBEAT_GAP).toNanos();
        }
    }

    private final ClusterView view;
    private final Map<String, UnregisteredAddress> unregisteredAddresses = new ConcurrentHashMap<>();
    private final Map<String, HostPort> seedAddresses = new HashMap<>();
    private final Map<String, HostPort> routes;
    private final Map<String, HostPort> lastDialedAddresses = new ConcurrentHashMap<>();
    /** Addresses from heartbeats, for nodes that the cached map lacks. */
    private final Map<String, HostPort> reportedAddresses = new ConcurrentHashMap<>();

    /** The members of which a process at an unregistered address has appeared since the last probes. */
    private final Set<String> disputedNodeIds = ConcurrentHashMap.newKeySet();

    private final Map<String, ProbeResult> successfulProbes = new ConcurrentHashMap<>();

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

    /** Takes the address of a heartbeat. {@code isAcceptable} is false if only the map may move the node ID to that address. */
    void recordHeartbeatAddress(String nodeId, HostPort address, boolean isAcceptable, long nowNanos) {
        Member member = view.findMember(nodeId);
        if (member == null || member.peerAddress().equals(address)) {
            unregisteredAddresses.remove(nodeId);
        } else if (isAcceptable) {
            disputedNodeIds.add(nodeId);
            unregisteredAddresses.merge(
                    nodeId,
                    new UnregisteredAddress(address, member.peerAddress(), nowNanos, nowNanos),
                    (known, first) -> known.address().equals(address) && known.isValid(member, nowNanos)
                            ? new UnregisteredAddress(address, member.peerAddress(), known.firstNanos(), nowNanos)
                            : first);
        }
    }

    /** Asks the registered address of each disputed member who runs there. {@code probeAddress} returns that node's own record. */
    void probeDisputedMembers(Function<HostPort, CompletableFuture<Member>> probeAddress) {
        for (String nodeId : List.copyOf(disputedNodeIds)) {
            disputedNodeIds.remove(nodeId);
            Member member = view.findMember(nodeId);
            if (member != null) {
                probeAddress
                        .apply(routes.getOrDefault(nodeId, member.peerAddress()))
                        .thenAccept(running -> {
                            if (running.nodeId().equals(nodeId)
                                    && running.peerAddress().equals(member.peerAddress())) {
                                successfulProbes.put(nodeId, new ProbeResult(member.peerAddress(), System.nanoTime()));
                                unregisteredAddresses.remove(nodeId);
                            }
                        });
            }
        }
    }

    @Override
    public boolean isReplaced(String nodeId, String address) {
        Member member = view.findMember(nodeId);
        if (member == null
                || address.isEmpty()
                || member.peerAddress().toString().equals(address)) {
            return false;
        }
        disputedNodeIds.add(nodeId);
        return isRunningAtRegisteredAddress(member);
    }

    private boolean isRunningAtRegisteredAddress(Member member) {
        ProbeResult probe = successfulProbes.get(member.nodeId());
        return probe != null
                && probe.address().equals(member.peerAddress())
                && System.nanoTime() - probe.nanos() < PROBE_RESULT_LIFETIME.toNanos();
    }

    @Override
    public boolean isCurrentProcess(String nodeId, String address) {
        if (address.isEmpty()) {
            return view.getProtocolVersion() < NodeProtocol.VERSION_6;
        }
        Member member = view.findMember(nodeId);
        if (member == null || member.peerAddress().toString().equals(address)) {
            return true;
        }
        HostPort unregistered = findUnregisteredAddress(member);
        return unregistered != null && unregistered.toString().equals(address);
    }

    @Override
    public @Nullable InetSocketAddress findAddress(String nodeId) {
        HostPort address = routes.containsKey(nodeId) ? routes.get(nodeId) : selectAddress(nodeId);
        return address == null ? null : address.toUnresolvedAddress();
    }

    @Override
    public @Nullable InetSocketAddress findAdvertisedAddress(String nodeId, String advertisedAddress) {
        HostPort address = routes.get(nodeId);
        if (address == null && !advertisedAddress.isEmpty()) {
            address = HostPort.parse(advertisedAddress);
        }
        return address == null ? null : address.toUnresolvedAddress();
    }

    @Override
    public boolean hasAddress(String nodeId) {
        return view.findMember(nodeId) != null
                || Stream.of(routes, seedAddresses, reportedAddresses).anyMatch(known -> known.containsKey(nodeId));
    }

    private @Nullable HostPort selectAddress(String nodeId) {
        HostPort seedAddress = seedAddresses.get(nodeId);
        Member member = view.findMember(nodeId);
        if (member == null) {
            return seedAddress != null ? seedAddress : reportedAddresses.get(nodeId);
        }
        if (isRunningAtRegisteredAddress(member)) {
            return member.peerAddress();
        }
        List<HostPort> candidates = Stream.of(seedAddress, member.peerAddress(), findUnregisteredAddress(member))
                .filter(Objects::nonNull)
                .distinct()
                .toList();
        return lastDialedAddresses.compute(
                nodeId,
                (_, last) -> candidates.get(last == null ? 0 : (candidates.indexOf(last) + 1) % candidates.size()));
    }

    private @Nullable HostPort findUnregisteredAddress(Member member) {
        UnregisteredAddress entry = unregisteredAddresses.get(member.nodeId());
        return entry != null && entry.isAccepted() && entry.isValid(member, System.nanoTime()) ? entry.address() : null;
    }
}
