package io.fairbuzz.protocol.host;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The response of {@code POST /v1/join}: a {@link PlayerGrant} with its room. */
public record JoinGrant(
        String roomId, @Nullable String roomName, String playerId, String token, List<String> endpoints) {}
