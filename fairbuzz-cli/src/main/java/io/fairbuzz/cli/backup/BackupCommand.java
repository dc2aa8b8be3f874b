package io.fairbuzz.cli.backup;

import io.fairbuzz.cli.cluster.AdminClient;
import io.fairbuzz.cli.cluster.ClusterAccess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Writes a {@link BackupFile}. */
@Command(name = "backup", description = "Saves the rooms and rulings of a running cluster to one file.")
public final class BackupCommand implements Callable<Integer> {
    @Mixin
    private ClusterAccess access;

    @Option(
            names = "--output",
            required = true,
            paramLabel = "FILE",
            description = "The backup to create. It must not exist.")
    private Path outputFile;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (Files.exists(outputFile)) {
            throw new IllegalArgumentException("--output " + outputFile + " already exists");
        }
        try (AdminClient client = new AdminClient(access.resolveOptions())) {
            int shardCount = new BackupExporter(client).saveCluster(outputFile);
            System.out.printf("Saved %d shards to %s (%,d bytes).%n", shardCount, outputFile, Files.size(outputFile));
        }
        return 0;
    }
}
