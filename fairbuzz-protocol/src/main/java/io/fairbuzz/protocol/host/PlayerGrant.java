package io.fairbuzz.protocol.host;

import java.util.List;

/**
 * What one player needs to join.
 *
 * @param endpoints WebSocket URLs, best first
 */
public record PlayerGrant(String playerId, String token, List<String> endpoints) {}
