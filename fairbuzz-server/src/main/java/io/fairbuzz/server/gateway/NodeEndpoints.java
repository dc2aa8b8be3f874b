package io.fairbuzz.server.gateway;

import io.fairbuzz.server.api.rooms.EndpointSelector;
import io.fairbuzz.server.cluster.map.ClusterView;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Decides where one node sends its connected players. Called on every event loop: thread-safe, and never blocks. */
public final class NodeEndpoints {
    /**
     * Behind a load balancer that ignores the {@code node} parameter, a move reaches its target once in as many tries as
     * there are nodes. With more nodes than this, the reconnections cost more than they gain.
     */
    private static final int MAX_UNROUTED_NODE_COUNT = 5;

    /** The control group marks a node as down after 5 s, and may have to elect a leader first. */
    private static final long SUSPICION_MICROS = 8_000_000;

    private final Map<String, Long> suspectedUntilMicros = new ConcurrentHashMap<>();
    private final ClusterView cluster;
    private final EndpointSelector selector;
    private final String nodeId;
    private final boolean standbyEnabled;

    /** {@code standbyEnabled} is the setting {@code client.offer_standby}. */
    public NodeEndpoints(ClusterView cluster, String nodeId, boolean standbyEnabled) {
        this.cluster = cluster;
        this.selector = new EndpointSelector(cluster);
        this.nodeId = nodeId;
        this.standbyEnabled = standbyEnabled;
    }

    String getNodeId() {
        return nodeId;
    }

    boolean isStandbyEnabled() {
        return standbyEnabled;
    }

    /** Returns null if {@code memberId} is not a member of the cluster. */
    @Nullable
    String findUrl(String memberId) {
        return selector.findEndpoint(memberId);
    }

    /** Returns the room's WebSocket URLs, best first. */
    List<String> listUrls(String roomId) {
        return selector.selectEndpoints(roomId, nodeId);
    }

    List<String> listOtherUrls(String roomId) {
        return removeOwnUrl(listUrls(roomId));
    }

    List<String> listOtherReplicaUrls(String roomId) {
        return removeOwnUrl(selector.selectReplicaEndpoints(roomId));
    }

    private List<String> removeOwnUrl(List<String> urls) {
        String ownUrl = findUrl(nodeId);
        return urls.stream().filter(url -> !url.equals(ownUrl)).toList();
    }

    List<String> listStandbyUrls(String roomId) {
        return selector.selectStandbyEndpoints(roomId, nodeId, this::isSuspected);
    }

    /** Records that the link to {@code memberId} has failed. The map marks a failed node only seconds later. */
    void recordDisconnect(String memberId) {
        long nowMicros = GatewayEventLoop.getNowMicros();
        suspectedUntilMicros.values().removeIf(untilMicros -> untilMicros <= nowMicros);
        suspectedUntilMicros.put(memberId, nowMicros + SUSPICION_MICROS);
    }

    private boolean isSuspected(String memberId) {
        return suspectedUntilMicros.getOrDefault(memberId, Long.MIN_VALUE) > GatewayEventLoop.getNowMicros();
    }

    /** Returns whether a standby of a main connection to {@code mainNodeId} should be on another node than this one. */
    boolean isSameNode(String mainNodeId) {
        return mainNodeId.equals(nodeId)
                && cluster.getAvailableMembers().stream()
                        .anyMatch(member -> !member.nodeId().equals(nodeId));
    }

    /** Returns whether rebalancing may move a connection whose URL named {@code requestedNodeId}, or null for none. */
    boolean isMovable(@Nullable String requestedNodeId) {
        var requested =
                requestedNodeId == null || requestedNodeId.equals(nodeId) ? null : cluster.findMember(requestedNodeId);
        return requested == null
                || !requested.isAvailable()
                || cluster.getAvailableMembers().size() <= MAX_UNROUTED_NODE_COUNT;
    }
}
