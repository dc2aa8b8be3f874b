package io.fairbuzz.protocol.cluster;

/**
 * The response of {@code POST /v1/cluster/shards/{shard}/backup}.
 *
 * @param pageCount the number of imported pages, and so the index of the next one
 */
public record ImportProgress(int pageCount, boolean finished) {}
