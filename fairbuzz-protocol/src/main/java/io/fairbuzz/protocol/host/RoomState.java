package io.fairbuzz.protocol.host;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The response of {@code GET /v1/rooms/{room_id}}.
 *
 * @param replicas node IDs, including {@code primary}
 * @param lastQuestion 0 before the first question
 * @param endpoints WebSocket URLs, best first, for players whose tokens the host mints itself
 */
public record RoomState(
        String roomId,
        String primary,
        List<String> replicas,
        int playerCount,
        int lastQuestion,
        boolean questionOpen,
        long minAllowanceMs,
        long maxLinkDelayMs,
        List<String> endpoints,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String name,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer retentionS,
        boolean closed) {}
