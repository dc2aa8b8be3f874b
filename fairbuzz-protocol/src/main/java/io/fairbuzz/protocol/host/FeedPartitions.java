package io.fairbuzz.protocol.host;

import java.util.List;

/** The response of {@code GET /v1/feeds}. The list grows with the cluster. */
public record FeedPartitions(List<String> partitions) {}
