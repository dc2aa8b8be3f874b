package io.fairbuzz.cli.backup;

import io.fairbuzz.cli.cluster.AdminClient;
import io.fairbuzz.protocol.cluster.ChangeCheckpoint;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Reads the changes of the cluster {@code clusterId} through its host API. */
record HttpChangeSource(AdminClient client, String clusterId) implements ChangeSource {
    @Override
    public String getClusterId() {
        return clusterId;
    }

    @Override
    public String readSigningKeyId() throws IOException {
        return client.listSigningKeyIds().getFirst();
    }

    @Override
    public ChangeCheckpoint openChanges(int shard, @Nullable Long afterIndex, @Nullable Long replacedCheckpointId)
            throws IOException {
        return client.openChanges(clusterId, shard, afterIndex, replacedCheckpointId);
    }

    @Override
    public byte[] exportPage(int shard, long checkpointId, byte[] afterKey) throws IOException {
        return client.exportPage(shard, checkpointId, afterKey);
    }

    @Override
    public void markArchived(int shard, long feedPosition) throws IOException {
        client.setArchivedPosition(clusterId, shard, feedPosition);
    }
}
