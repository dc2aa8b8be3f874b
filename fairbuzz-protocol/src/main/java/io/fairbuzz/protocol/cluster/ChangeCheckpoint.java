package io.fairbuzz.protocol.cluster;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The response of {@code POST /v1/cluster/shards/{shard}/changes}.
 *
 * @param checkpointId null if there is nothing to export
 * @param complete false if the primary no longer knows the changes after the requested index
 * @param epoch changes with each recovery that may have lost log entries
 * @param index the last log entry in the checkpoint
 * @param lastShowIndex changes with each write that may depend on another shard's data
 * @param archivedPosition null if the shard has no continuous backup
 * @param shards the shards that the responding node knows
 */
public record ChangeCheckpoint(
        @Nullable Long checkpointId,
        boolean complete,
        long epoch,
        long index,
        long lastShowIndex,
        long feedPosition,
        @Nullable Long archivedPosition,
        List<Integer> shards) {}
