package io.fairbuzz.server.transport;

import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/** Maps node IDs to node port addresses. Called for each connection attempt; must be thread-safe and not block. */
@FunctionalInterface
public interface AddressResolver {
    /** Returns null for an unknown {@code nodeId}. The transport looks up the host name of an unresolved address. */
    @Nullable
    InetSocketAddress findAddress(String nodeId);

    /** Returns what to dial to reach the {@code advertisedAddress} of {@code nodeId}. {@link #findAddress} may also return a seed's. */
    default @Nullable InetSocketAddress findAdvertisedAddress(String nodeId, String advertisedAddress) {
        return findAddress(nodeId);
    }

    /** Returns false if {@link #findAddress} would return null. */
    default boolean hasAddress(String nodeId) {
        return findAddress(nodeId) != null;
    }
}
