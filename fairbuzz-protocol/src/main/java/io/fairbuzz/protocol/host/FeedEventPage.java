package io.fairbuzz.protocol.host;

import java.util.List;

/**
 * The response of {@code GET /v1/feeds/{id}/events}.
 *
 * @param cursor the {@code after} parameter of the next request; valid on every node
 */
public record FeedEventPage(List<FeedEvent> events, String cursor) {}
