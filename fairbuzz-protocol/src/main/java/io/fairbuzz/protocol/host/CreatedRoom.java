package io.fairbuzz.protocol.host;

/** The response of {@code POST /v1/rooms}. */
public record CreatedRoom(String roomId) {}
