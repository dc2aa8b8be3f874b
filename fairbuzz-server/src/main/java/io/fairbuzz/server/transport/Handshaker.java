package io.fairbuzz.server.transport;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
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

    Handshaker(ProtocolVersions versions) {
        this.versions = versions;
    }

    Hello createHello() {
        return new Hello(versions, clusterId);
    }

    void setClusterId(String newClusterId) {
        clusterId = newClusterId;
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
