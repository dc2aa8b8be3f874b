package io.fairbuzz.server.transport;

import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/** Maps node IDs to node port addresses. Called for each connection attempt; must be thread-safe and not block. */
@FunctionalInterface
public interface AddressResolver {
    /** Returns null for an unknown {@code nodeId}. The transport looks up the host name of an unresolved address. */
    @Nullable
    InetSocketAddress findAddress(String nodeId);
}
