package io.fairbuzz.protocol.host;

/** The response of {@code PUT /v1/rooms/{room_id}/questions/{question}}. */
public record OpenedQuestion(String roomId, int question) {}
