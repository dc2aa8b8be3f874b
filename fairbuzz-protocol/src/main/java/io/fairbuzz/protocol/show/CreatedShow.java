package io.fairbuzz.protocol.show;

/** The response of {@code POST /v1/shows}. */
public record CreatedShow(String showId) {}
