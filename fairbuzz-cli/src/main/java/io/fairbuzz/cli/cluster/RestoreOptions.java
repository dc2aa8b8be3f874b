package io.fairbuzz.cli.cluster;

import io.fairbuzz.cli.backup.BackupFile;
import io.fairbuzz.server.auth.KeyFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that prepare a new cluster for a restore. */
final class RestoreOptions {
    @Option(
            names = "--for-backup",
            required = true,
            paramLabel = "FILE",
            description = "Prepares a new cluster to restore this backup.")
    private Path backupFile;

    @Option(
            names = "--client-keys",
            paramLabel = "FILE",
            description =
                    "The original cluster's client-keys.json, which no backup holds. Without it, the signing, API and token keys are new.")
    private @Nullable Path clientKeysFile;

    Map<String, String> readSettings() throws IOException {
        return BackupFile.readClusterSettings(backupFile);
    }

    KeyFile readClientKeys() throws IOException {
        return clientKeysFile == null ? KeyFile.generate() : KeyFile.read(clientKeysFile);
    }
}
