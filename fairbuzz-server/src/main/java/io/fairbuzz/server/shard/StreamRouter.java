package io.fairbuzz.server.shard;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import io.fairbuzz.core.codec.MalformedDataException;
import io.fairbuzz.core.gateway.ShardNetwork;
import io.fairbuzz.core.stream.GatewayPacket;
import io.fairbuzz.core.stream.ReplicaPacket;
import io.fairbuzz.core.timing.SilenceMonitor;
import io.fairbuzz.server.cluster.map.ClusterView;
import io.fairbuzz.server.transport.MessageType;
import io.fairbuzz.server.transport.NodeTransport;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries stream packets between this node's gateways and replicas and those of other nodes. Local packets are not encoded. */
public final class StreamRouter {
    private static final Logger LOG = LoggerFactory.getLogger(StreamRouter.class);
    private static final int WIRE_VERSION = 2;

    /** Receives a gateway's packets on any thread, also within the gateway's own calls. It must not block, and may drop a packet if its queue is full. */
    public interface GatewayInbox {
        void receivePacket(String fromNodeId, int shard, ReplicaPacket packet);
    }

    /** The counterpart of {@link GatewayInbox} for a replica. */
    interface ReplicaInbox {
        void receivePacket(String fromNodeId, long gatewayId, GatewayPacket packet);
    }

    private interface Receiver {
        void receivePacket(String fromNodeId, int shard, long gatewayId, BinaryReader packet);
    }

    private final NodeTransport transport;
    private final String localNodeId;
    private final ClusterView cluster;
    private final Map<Long, GatewayInbox> gateways = new ConcurrentHashMap<>();
    private final Map<Integer, ReplicaInbox> replicas = new ConcurrentHashMap<>();

    private final SilenceMonitor silenceMonitor = new SilenceMonitor();

    public StreamRouter(NodeTransport transport, ClusterView cluster) {
        this.transport = transport;
        this.localNodeId = transport.getLocalNodeId();
        this.cluster = cluster;
        registerReceiver(
                MessageType.GATEWAY_TO_SHARD,
                (from, shard, gatewayId, packet) ->
                        deliverToReplica(from, shard, gatewayId, GatewayPacket.read(packet)));
        registerReceiver(
                MessageType.SHARD_TO_GATEWAY,
                (from, shard, gatewayId, packet) ->
                        deliverToGateway(from, shard, gatewayId, ReplicaPacket.read(packet)));
    }

    /** Returns the network for the gateway {@code gatewayId}, whose packets will go to {@code inbox}. */
    public ShardNetwork registerGateway(long gatewayId, GatewayInbox inbox) {
        gateways.put(gatewayId, inbox);
        return new ShardNetwork() {
            @Override
            public List<String> getReplicas(int shard) {
                return cluster.getReplicas(shard);
            }

            @Override
            public int getProtocolVersion() {
                return cluster.getProtocolVersion();
            }

            @Override
            public void sendPacket(String nodeId, int shard, GatewayPacket packet) {
                sendToReplica(nodeId, shard, gatewayId, packet);
            }
        };
    }

    /** Returns what this node's gateways hear and accept, which its primaries read. */
    public SilenceMonitor getSilenceMonitor() {
        return silenceMonitor;
    }

    List<String> listOtherReplicas(int shard) {
        return cluster.getReplicas(shard).stream()
                .filter(nodeId -> !nodeId.equals(localNodeId))
                .toList();
    }

    boolean hasAvailableReplica(int shard) {
        return listOtherReplicas(shard).stream()
                .map(cluster::findMember)
                .anyMatch(member -> member != null && member.isAvailable());
    }

    long getZoneRoundTripMicros() {
        return cluster.getZoneRoundTripMicros();
    }

    boolean hasUnresponsivePeer() {
        return transport.hasUnresponsivePeer();
    }

    void registerReplica(int shard, ReplicaInbox inbox) {
        replicas.put(shard, inbox);
    }

    void unregisterReplica(int shard) {
        replicas.remove(shard);
    }

    void sendToReplica(String nodeId, int shard, long gatewayId, GatewayPacket packet) {
        if (nodeId.equals(localNodeId)) {
            deliverToReplica(nodeId, shard, gatewayId, packet);
        } else {
            transport.send(nodeId, MessageType.GATEWAY_TO_SHARD, encodePacket(shard, gatewayId, packet));
        }
    }

    void sendToGateway(String nodeId, int shard, long gatewayId, ReplicaPacket packet) {
        if (nodeId.equals(localNodeId)) {
            deliverToGateway(nodeId, shard, gatewayId, packet);
        } else {
            transport.send(nodeId, MessageType.SHARD_TO_GATEWAY, encodePacket(shard, gatewayId, packet));
        }
    }

    private void deliverToReplica(String fromNodeId, int shard, long gatewayId, GatewayPacket packet) {
        ReplicaInbox inbox = replicas.get(shard);
        if (inbox != null) {
            inbox.receivePacket(fromNodeId, gatewayId, packet);
        }
    }

    private void deliverToGateway(String fromNodeId, int shard, long gatewayId, ReplicaPacket packet) {
        GatewayInbox inbox = gateways.get(gatewayId);
        if (inbox != null) {
            inbox.receivePacket(fromNodeId, shard, packet);
        }
    }

    private void registerReceiver(MessageType type, Receiver receiver) {
        transport.registerMessageHandler(type, (fromNodeId, payload) -> {
            try {
                BinaryReader reader = new BinaryReader(payload).requireVersion("a stream packet", WIRE_VERSION);
                receiver.receivePacket(fromNodeId, reader.readInt(), reader.readLong(), reader);
            } catch (MalformedDataException exception) {
                LOG.error("Dropped a {} packet from node {}: {}", type, fromNodeId, exception.getMessage());
            }
        });
    }

    private static byte[] encodePacket(int shard, long gatewayId, Encodable packet) {
        return new BinaryWriter()
                .writeByte(WIRE_VERSION)
                .writeNumber(shard)
                .writeNumber(gatewayId)
                .writeValue(packet)
                .toByteArray();
    }
}
