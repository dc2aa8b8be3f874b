package io.fairbuzz.server.transport;

import io.fairbuzz.server.transport.TransportException.Reason;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides which peers this node talks to, and in which protocol version. Thread-safe. */
final class Handshaker {
    private static final Logger LOG = LoggerFactory.getLogger(Handshaker.class);

    /** Spans several of the heartbeats that a cluster sends to its founders. */
    private static final Duration CLAIM_LIFETIME = Duration.ofSeconds(10);

    private final Map<String, Integer> versionsByNodeId = new ConcurrentHashMap<>();

    /** A refused peer reconnects several times a second, so each refusal is logged once. */
    private final Map<String, String> refusalsByNodeId = new ConcurrentHashMap<>();

    private final ProtocolVersions versions;
    private volatile String clusterId = "";
    private volatile @Nullable Long lastClaimNanos;
    private volatile String advertisedAddress = "";
    private volatile AddressCheck addressCheck = (_, _) -> true;
    private volatile @Nullable ProcessGenerations generations;

    Handshaker(ProtocolVersions versions) {
        this.versions = versions;
    }

    Hello createHello() {
        ProcessGenerations known = generations;
        return new Hello(
                versions, clusterId, advertisedAddress, known == null ? Map.of() : known.getAcceptedGenerations());
    }

    /** Also tells {@code peer} of its successor, which this node may only have heard of. */
    Hello createRefusingHello(PeerProcess peer) {
        Map<String, Long> generationsByKey = new HashMap<>(createHello().generationsByKey());
        ProcessGenerations known = findGenerations(peer);
        if (known != null) {
            generationsByKey.put(peer.key(), known.getHighestGeneration(peer.key()));
        }
        return new Hello(versions, clusterId, advertisedAddress, generationsByKey);
    }

    void setClusterId(String newClusterId) {
        clusterId = newClusterId;
    }

    void setProcessCheck(String localAddress, AddressCheck check) {
        advertisedAddress = localAddress;
        addressCheck = check;
    }

    void setGenerations(ProcessGenerations newGenerations) {
        generations = newGenerations;
    }

    /** Returns why a request or response of {@code typeCode} from {@code peer} must not count, or null. */
    @Nullable
    TransportException findProcessRefusal(PeerProcess peer, int typeCode) {
        if (!MessageType.isReplication(typeCode)) {
            return null;
        }
        if (!addressCheck.isCurrentProcess(peer.nodeId(), peer.address())) {
            return new TransportException(
                    Reason.NOT_DELIVERED,
                    "the cluster map does not register address=" + peer.address() + " for nodeId=" + peer.nodeId());
        }
        ProcessGenerations known = findGenerations(peer);
        return known == null || known.admitReplication(peer.key(), peer.generation())
                ? null
                : createGenerationRefusal(peer, "is not the one that was last reached at that address");
    }

    /** Like {@link #findProcessRefusal}. A report admits its requester to a group, so the refusal of that one's predecessors must be durable first. */
    @Nullable
    TransportException findRequestRefusal(PeerProcess peer, int typeCode) {
        TransportException refusal = findProcessRefusal(peer, typeCode);
        ProcessGenerations known = findGenerations(peer);
        return refusal == null
                        && typeCode == MessageType.RAFT_RECOVERY.getCode()
                        && known != null
                        && !known.isStored(peer.key(), peer.generation())
                ? createGenerationRefusal(peer, "is not stored yet")
                : refusal;
    }

    /** Returns why a connection with {@code peer} must end, or null. */
    @Nullable
    TransportException findSupersession(PeerProcess peer) {
        ProcessGenerations known = findGenerations(peer);
        return known != null && known.isSuperseded(peer.key(), peer.generation())
                ? createGenerationRefusal(peer, "has been superseded by a later one")
                : null;
    }

    /** See {@link AddressCheck#isReplaced}. */
    boolean isReplaced(PeerProcess peer) {
        return addressCheck.isReplaced(peer.nodeId(), peer.address());
    }

    /** See {@link ProcessGenerations#needsConfirmation}. */
    boolean needsConfirmation(PeerProcess peer) {
        ProcessGenerations known = findGenerations(peer);
        return known != null && known.needsConfirmation(peer.key(), peer.generation());
    }

    /** See {@link ProcessGenerations#confirmProcess}. Returns false unless both ends have generations. */
    boolean confirmProcess(PeerProcess peer) {
        ProcessGenerations known = findGenerations(peer);
        if (known != null) {
            known.confirmProcess(peer.key(), peer.generation());
        }
        return known != null;
    }

    /** Records that {@code peer} has reached this process's {@code generation} at its advertised address. */
    void recordLocalConfirmation(PeerProcess peer, long generation) {
        ProcessGenerations known = findGenerations(peer);
        if (known != null) {
            known.recordLocalConfirmation(generation);
        }
    }

    /** Returns this process's confirmed generation, or 0 if it has none or {@code peer} knows no generations. */
    long findConfirmedGeneration(PeerProcess peer) {
        ProcessGenerations known = findGenerations(peer);
        return known == null ? 0 : known.getConfirmedGeneration();
    }

    /** See {@link ProcessGenerations#exemptProcess}. */
    boolean exemptProcess(PeerProcess peer) {
        ProcessGenerations known = findGenerations(peer);
        return known == null || known.exemptProcess(peer.key(), peer.generation());
    }

    /** Returns null unless both ends have generations. */
    private @Nullable ProcessGenerations findGenerations(PeerProcess peer) {
        return peer.generation() == 0 ? null : generations;
    }

    private static TransportException createGenerationRefusal(PeerProcess peer, String reason) {
        return new TransportException(
                Reason.NOT_DELIVERED,
                "the process of " + peer.key() + " with generation=" + peer.generation() + " " + reason);
    }

    void recordClaimByOtherCluster() {
        lastClaimNanos = System.nanoTime();
    }

    /** See {@link NodeTransport#isClaimedByOtherCluster}. */
    boolean isClaimedByOtherCluster() {
        Long claimNanos = lastClaimNanos;
        return claimNanos != null && System.nanoTime() - claimNanos < CLAIM_LIFETIME.toNanos();
    }

    int getProtocolVersion(String nodeId) {
        return versionsByNodeId.getOrDefault(nodeId, versions.min());
    }

    /** Throws a {@link TransportException} if the peer belongs to another cluster, shares no protocol version, or has been superseded. */
    PeerProcess acceptPeer(String nodeId, Hello peer) {
        try {
            int version = createHello().negotiateVersion(nodeId, peer);
            PeerProcess process = PeerProcess.fromHello(nodeId, peer);
            ProcessGenerations known = findGenerations(process);
            if (known != null) {
                known.mergeGenerations(nodeId, peer.generationsByKey());
            }
            TransportException supersession = findSupersession(process);
            if (supersession != null) {
                throw supersession;
            }
            versionsByNodeId.put(nodeId, version);
            refusalsByNodeId.remove(nodeId);
            return process;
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
