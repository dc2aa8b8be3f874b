package io.fairbuzz.protocol.host;

import java.util.List;

/** The body of {@code POST /v1/rooms/{room_id}/tokens}. */
public record TokenRequest(List<String> playerIds, int lifetimeS) {}
