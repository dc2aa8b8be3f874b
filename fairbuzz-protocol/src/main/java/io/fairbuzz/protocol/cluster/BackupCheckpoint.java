package io.fairbuzz.protocol.cluster;

/** The response of {@code POST /v1/cluster/shards/{shard}/checkpoints}. */
public record BackupCheckpoint(long checkpointId) {}
