package io.fairbuzz.server.transport;

import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/** Finds out which process runs at the address that {@code claimant} advertises. The handshake there confirms that process. Thread-safe. */
record ProcessProbe(TransportLoop loop, PeerProcess claimant) {
    /** Opens a second connection only if the node's ordinary one leads through a seed's address, or cannot be opened. */
    void sendProbe() {
        Destination.Node node = new Destination.Node(claimant.nodeId());
        OutboundConnection connection = loop.findOutbound(node);
        boolean isIndirect =
                connection != null && connection.findPeerProcess() != null && !connection.isAtAdvertisedAddress();
        Destination address = findAdvertisedDestination();
        boolean hasAddress = loop.connector.resolver().hasAddress(claimant.nodeId());
        if (hasAddress) {
            loop.probeDestination(node);
        }
        if (address != null && (isIndirect || !hasAddress || loop.findOutbound(address) != null)) {
            loop.probeDestination(address);
        }
    }

    /** Returns whether an open connection to that address leads to another process. */
    boolean hasReachedRival() {
        Destination address = findAdvertisedDestination();
        return leadsToRival(new Destination.Node(claimant.nodeId())) || (address != null && leadsToRival(address));
    }

    private boolean leadsToRival(Destination destination) {
        OutboundConnection connection = loop.findOutbound(destination);
        PeerProcess reached =
                connection != null && connection.isAtAdvertisedAddress() ? connection.findPeerProcess() : null;
        return reached != null && reached.key().equals(claimant.key()) && reached.generation() != claimant.generation();
    }

    private @Nullable Destination findAdvertisedDestination() {
        InetSocketAddress address =
                loop.connector.resolver().findAdvertisedAddress(claimant.nodeId(), claimant.address());
        return address == null ? null : new Destination.Address(address);
    }
}
