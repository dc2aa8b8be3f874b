package io.fairbuzz.cli.backup;

import io.fairbuzz.cli.cluster.AdminClient;
import io.fairbuzz.cli.cluster.ClusterAccess;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Imports a {@link BackupFile}. */
@Command(
        name = "restore",
        description = "Copies a backup into a running cluster that was created with --for-backup. Safe to repeat.")
public final class RestoreCommand implements Callable<Integer> {
    @Mixin
    private ClusterAccess access;

    @Option(
            names = "--backup",
            required = true,
            paramLabel = "FILE",
            description = "A file written by the backup command.")
    private Path backupFile;

    @Override
    public Integer call() throws IOException, InterruptedException {
        try (AdminClient client = new AdminClient(access.resolveOptions())) {
            int shardCount =
                    BackupFile.restoreCluster(client, backupFile).pageCounts().size();
            System.out.printf("Restored %d shards from %s. Their rooms are read-only.%n", shardCount, backupFile);
        }
        return 0;
    }
}
