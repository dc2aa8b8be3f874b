package io.fairbuzz.protocol.host;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * One room in a {@link RoomPage}.
 *
 * @param createdAt an RFC 3339 time, or null if the room was created before every node ran release 0.3.0
 */
public record RoomSummary(
        String roomId,
        @Nullable String name,
        boolean closed,
        int playerCount,
        int lastQuestion,
        boolean questionOpen,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String createdAt) {}
