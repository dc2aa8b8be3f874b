package io.fairbuzz.server.transport;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.server.transport.TransportException.Reason;
import java.net.ProtocolException;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * What each end of a connection states first. The frame's {@code code} is the highest protocol version. Its payload is
 * the lowest version, the cluster ID, the advertised address and the generations; any further bytes are ignored.
 *
 * @param clusterId empty for an operator's command, and for a node that has not joined a cluster yet
 * @param advertisedAddress tells two processes with one node ID apart; empty for an operator's command, and from release 0.5.0
 * @param generationsByKey see {@link ProcessGenerations#getAcceptedGenerations}; empty in the same cases
 */
record Hello(
        ProtocolVersions versions, String clusterId, String advertisedAddress, Map<String, Long> generationsByKey) {
    /** Release 0.1.0 sends no payload, and takes any reply for an acceptance. */
    static final Hello VERSION_1 = new Hello(new ProtocolVersions(1, 1), "", "", Map.of());

    static Hello decode(Frame frame) throws ProtocolException {
        if (frame.kind() != Frame.HELLO && frame.kind() != Frame.HELLO_BULK) {
            throw new ProtocolException("expected a hello, got frame kind=" + frame.kind());
        }
        if (frame.payload().length == 0) {
            return VERSION_1;
        }
        BinaryReader reader = new BinaryReader(frame.payload());
        return new Hello(
                new ProtocolVersions(reader.readByte(), frame.code()),
                reader.readString(),
                reader.hasRemaining() ? reader.readString() : "",
                reader.hasRemaining() ? readGenerations(reader) : Map.of());
    }

    private static Map<String, Long> readGenerations(BinaryReader reader) {
        return reader.readList(entry -> Map.entry(entry.readString(), entry.readLong())).stream()
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }

    Frame toFrame(int kind, long streamId) {
        BinaryWriter writer = new BinaryWriter()
                .writeByte(versions.min())
                .writeString(clusterId)
                .writeString(advertisedAddress)
                .writeNumber(generationsByKey.size());
        generationsByKey.forEach((key, generation) -> writer.writeString(key).writeNumber(generation));
        return new Frame(kind, versions.max(), streamId, writer.toByteArray());
    }

    /** Returns the connection's protocol version, or throws a {@link TransportException}. Both ends get the same result. */
    int negotiateVersion(String peerNodeId, Hello peer) {
        if (!clusterId.isEmpty() && !peer.clusterId.isEmpty() && !clusterId.equals(peer.clusterId)) {
            throw new TransportException(
                    Reason.OTHER_CLUSTER,
                    "the data directory of node %s belongs to cluster %s, but this node's belongs to cluster %s"
                            .formatted(peerNodeId, peer.clusterId, clusterId));
        }
        return versions.negotiateVersion(peer.versions)
                .orElseThrow(() -> new TransportException(
                        Reason.NOT_DELIVERED,
                        ("node %s supports %s, but this node supports %s; upgrade every node to release 0.%d.0 first,"
                                        + " or stop all nodes for the upgrade, as CHANGELOG.md describes")
                                .formatted(
                                        peerNodeId,
                                        peer.versions,
                                        versions,
                                        Math.max(versions.min(), peer.versions.min()))));
    }
}
