package io.fairbuzz.protocol.show;

/** The response of {@code PUT /v1/shows/{show_id}/questions/{question}}. */
public record OpenedShowQuestion(String showId, int question) {}
