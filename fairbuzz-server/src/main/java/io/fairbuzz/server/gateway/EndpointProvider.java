package io.fairbuzz.server.gateway;

import java.util.List;

/** Supplies the endpoints of a {@code welcome}. Called on every event loop: must be thread-safe and must not block. */
@FunctionalInterface
public interface EndpointProvider {
    /** Returns WebSocket URLs, best first. */
    List<String> getEndpoints(String roomId, String playerId);
}
