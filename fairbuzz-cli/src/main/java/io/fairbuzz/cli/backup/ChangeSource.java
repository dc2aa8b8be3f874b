package io.fairbuzz.cli.backup;

import io.fairbuzz.protocol.cluster.ChangeCheckpoint;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The cluster that a continuous backup follows. Each call fails if another cluster answers. Thread-safe. */
interface ChangeSource {
    /** An {@code afterIndex} that selects no change, and so only reads the shard's position. */
    long NO_CHANGES = 1L << 53;

    String getClusterId();

    String readSigningKeyId() throws IOException;

    /**
     * Opens a checkpoint of the values that log entries after {@code afterIndex} have changed, or of all values if that is null. It
     * holds everything that was committed before this call, and replaces {@code replacedCheckpointId}.
     */
    ChangeCheckpoint openChanges(int shard, @Nullable Long afterIndex, @Nullable Long replacedCheckpointId)
            throws IOException;

    byte[] exportPage(int shard, long checkpointId, byte[] afterKey) throws IOException;

    void markArchived(int shard, long feedPosition) throws IOException;

    /** Does nothing for a checkpoint without changes. */
    default void copyPages(int shard, ChangeCheckpoint checkpoint, DataObjects.RunWriter writer) throws IOException {
        Long checkpointId = checkpoint.checkpointId();
        if (checkpointId != null) {
            BackupWriter.PageSource pages = afterKey -> exportPage(shard, checkpointId, afterKey);
            pages.copyPages((_, page) -> writer.addPage(shard, page));
        }
    }
}
