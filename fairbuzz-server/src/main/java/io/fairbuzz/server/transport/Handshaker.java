package io.fairbuzz.server.transport;

import io.fairbuzz.server.transport.TransportException.Reason;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides which peers this node talks to, and in which protocol version. Thread-safe. */
final class Handshaker {
    private static final Logger LOG = LoggerFactory.getLogger(Handshaker.class);

    private final Map<String, Integer> versionsByNodeId = new ConcurrentHashMap<>();

    /** A refused peer reconnects several times a second, so each refusal is logged once. */
    private final Map<String, String> refusalsByNodeId = new ConcurrentHashMap<>();

    private final ProtocolVersions versions;
    private volatile String clusterId = "";
    private volatile String advertisedAddress = "";
    private volatile BiPredicate<String, String> isCurrentProcess = (_, _) -> true;

    Handshaker(ProtocolVersions versions) {
        this.versions = versions;
    }

    Hello createHello() {
        return new Hello(versions, clusterId, advertisedAddress);
    }

    void setClusterId(String newClusterId) {
        clusterId = newClusterId;
    }

    void setProcessCheck(String localAddress, BiPredicate<String, String> check) {
        advertisedAddress = localAddress;
        isCurrentProcess = check;
    }

    /** Returns why a request or response of {@code typeCode} from the process at {@code peerAddress} must not count, or null. */
    @Nullable
    TransportException findProcessRefusal(String nodeId, String peerAddress, int typeCode) {
        return !MessageType.isReplication(typeCode)
                        || peerAddress.isEmpty()
                        || isCurrentProcess.test(nodeId, peerAddress)
                ? null
                : new TransportException(
                        Reason.NOT_DELIVERED,
                        "the cluster map does not register address=" + peerAddress + " for nodeId=" + nodeId);
    }

    int getProtocolVersion(String nodeId) {
        return versionsByNodeId.getOrDefault(nodeId, versions.min());
    }

    /** Throws a {@link TransportException} if the peer belongs to another cluster or shares no protocol version. */
    void acceptPeer(String nodeId, Hello peer) {
        try {
            versionsByNodeId.put(nodeId, createHello().negotiateVersion(nodeId, peer));
            refusalsByNodeId.remove(nodeId);
        } catch (TransportException refusal) {
            String message = String.valueOf(refusal.getMessage());
            if (!message.equals(refusalsByNodeId.put(nodeId, message))) {
                LOG.error("Refusing all connections with node {}: {}", nodeId, message);
            }
            throw refusal;
        }
    }

    /** While only one end has a cluster ID, they exchange no data of a replica. Founders start without one. */
    boolean isPermitted(String peerClusterId, int typeCode) {
        return peerClusterId.equals(clusterId)
                || ((peerClusterId.isEmpty() || clusterId.isEmpty()) && MessageType.isPermittedBeforeJoining(typeCode));
    }
}
