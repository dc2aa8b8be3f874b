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
        description =
                "Copies a backup into a running cluster that was created with --for-backup. Repeat it after an interruption.")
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
        try (BackupFile backup = new BackupFile(backupFile);
                AdminClient client = new AdminClient(access.resolveOptions())) {
            new BackupImporter(client, backup).restoreCluster();
            System.out.printf(
                    "Restored %d shards from %s. Repeat any later judgements and deletions, and then close the open rooms.%n",
                    backup.getPageCounts().size(), backupFile);
            String keyId = backup.findSigningKeyId();
            if (keyId != null && !client.listSigningKeyIds().contains(keyId)) {
                System.err.println(
                        "fairbuzz: warning: this cluster does not publish kid=" + keyId
                                + ", which signed the original's certificates. Copy signing_keys from the original client-keys.json to every node.");
            }
        }
        return 0;
    }
}
