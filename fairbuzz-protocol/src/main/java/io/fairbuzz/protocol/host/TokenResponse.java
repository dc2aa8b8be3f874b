package io.fairbuzz.protocol.host;

import java.util.List;

/** The response of {@code POST /v1/rooms/{room_id}/tokens}, in the order of the request. */
public record TokenResponse(List<PlayerGrant> tokens) {}
