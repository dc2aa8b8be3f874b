package io.fairbuzz.protocol.host;

import org.jspecify.annotations.Nullable;

/** One room in a {@link RoomPage}. */
public record RoomSummary(
        String roomId,
        @Nullable String name,
        boolean closed,
        int playerCount,
        int lastQuestion,
        boolean questionOpen) {}
