package io.fairbuzz.cli.backup;

import io.fairbuzz.protocol.cluster.ChangeCheckpoint;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Opens the checkpoints of one reader, each in place of its previous one of that shard. A failed attempt leaves that one unread, and
 * retries would otherwise fill the node's limit. Thread-safe.
 */
final class CheckpointOpener {
    private final ChangeSource source;
    private final Map<Integer, Long> lastCheckpointIds = new ConcurrentHashMap<>();

    CheckpointOpener(ChangeSource source) {
        this.source = source;
    }

    /** See {@link ChangeSource#openChanges}. */
    ChangeCheckpoint openChanges(int shard, @Nullable Long afterIndex) throws IOException {
        ChangeCheckpoint checkpoint = source.openChanges(shard, afterIndex, lastCheckpointIds.get(shard));
        lastCheckpointIds.compute(shard, (_, _) -> checkpoint.checkpointId());
        return checkpoint;
    }
}
