package io.fairbuzz.server.transport;

import java.net.InetSocketAddress;

/** Identifies an outbound connection. */
sealed interface Destination {
    /** The node that presents a certificate for {@code nodeId}, wherever it listens now. */
    record Node(String nodeId) implements Destination {
        @Override
        public String toString() {
            return "nodeId=" + nodeId;
        }
    }

    /** Any node of the cluster that listens on {@code address}. */
    record Address(InetSocketAddress address) implements Destination {
        @Override
        public String toString() {
            return "address=" + address.getHostString() + ":" + address.getPort();
        }
    }
}
