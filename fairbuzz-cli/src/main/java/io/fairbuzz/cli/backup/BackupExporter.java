package io.fairbuzz.cli.backup;

import io.fairbuzz.cli.cluster.AdminClient;
import io.fairbuzz.client.host.HostApiException;
import io.fairbuzz.core.codec.NodeProtocol;
import io.fairbuzz.protocol.cluster.ClusterStatus;
import io.fairbuzz.protocol.files.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Saves a running cluster to a {@link BackupFile}. */
final class BackupExporter {
    private static final int MAX_ATTEMPT_COUNT = 5;

    private final AdminClient client;

    BackupExporter(AdminClient client) {
        this.client = client;
    }

    /**
     * Saves everything that was committed before this call, and returns the number of shards. {@code file} appears only once it is
     * complete and durable. The backup starts over if the node that exports a shard fails.
     */
    int saveCluster(Path file) throws IOException, InterruptedException {
        for (int attempt = 1; ; attempt++) {
            ClusterStatus status = client.waitForCurrentStatus();
            try {
                return writeFile(file, status);
            } catch (IOException exception) {
                if (attempt == MAX_ATTEMPT_COUNT
                        || !(hasCode(exception, "checkpoint_lost") || hasWithdrawnShard(status))) {
                    throw exception;
                }
                System.err.println("fairbuzz: restarting the backup: " + exception.getMessage());
            }
        }
    }

    /** The status drops a new shard, which has no room yet, once the failure of one of its nodes is noticed. */
    private boolean hasWithdrawnShard(ClusterStatus earlierStatus) {
        try {
            return !listShardIds(client.getStatus()).containsAll(listShardIds(earlierStatus));
        } catch (IOException _) {
            return false;
        }
    }

    private static List<Integer> listShardIds(ClusterStatus status) {
        return status.shards().stream().map(ClusterStatus.ShardStatus::shard).toList();
    }

    private int writeFile(Path file, ClusterStatus status) throws IOException, InterruptedException {
        if (status.shards().isEmpty()) {
            throw new IOException("the cluster has no shards yet");
        }
        if (status.protocolVersion() < NodeProtocol.VERSION_4) {
            throw new IOException("the cluster has protocol_version=" + status.protocolVersion()
                    + ", but this release needs at least " + NodeProtocol.VERSION_4
                    + "; take the backup with the `fairbuzz` command of the cluster's release");
        }
        String signingKeyId = client.listSigningKeyIds().getFirst();
        DurableFiles.createFile(file, partialFile -> {
            try (BackupWriter writer = new BackupWriter(partialFile)) {
                // An idempotency key is stored before its room, in the same or a lower shard.
                // Descending order therefore saves each room's key.
                for (ClusterStatus.ShardStatus shard : status.shards().reversed()) {
                    long checkpointId = client.createCheckpoint(shard.shard());
                    writer.writeShard(shard.shard(), afterKey -> exportPage(shard.shard(), checkpointId, afterKey));
                }
                writer.writeIndex(readFormatVersion(status), signingKeyId);
            }
        });
        return status.shards().size();
    }

    /** Returns the first version whose readers know every exported value. An upgrade may have ended since {@code startStatus}. */
    private int readFormatVersion(ClusterStatus startStatus) throws IOException {
        try {
            return BackupFile.getFormatVersion(startStatus.protocolVersion()) >= BackupFile.FORMAT_VERSION
                    ? BackupFile.FORMAT_VERSION
                    : BackupFile.getFormatVersion(client.waitForCurrentStatus().protocolVersion());
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new IOException("the backup was interrupted", exception);
        }
    }

    /** The client's retries end sooner than an answer window can. */
    private byte[] exportPage(int shard, long checkpointId, byte[] afterKey) throws IOException {
        while (true) {
            try {
                return client.exportPage(shard, checkpointId, afterKey);
            } catch (IOException exception) {
                if (!hasCode(exception, "ruling_withheld")) {
                    throw exception;
                }
                System.err.println("fairbuzz: waiting for the withheld rulings of shard=" + shard);
            }
        }
    }

    private static boolean hasCode(IOException exception, String code) {
        return exception.getCause() instanceof HostApiException refusal
                && refusal.getProblem().code().equals(code);
    }
}
