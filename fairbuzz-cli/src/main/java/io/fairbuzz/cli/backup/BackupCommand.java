package io.fairbuzz.cli.backup;

import io.fairbuzz.cli.cluster.AdminClient;
import io.fairbuzz.cli.cluster.ClusterAccess;
import io.fairbuzz.client.host.HostClientOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Writes a {@link BackupFile}, or keeps a continuous backup. */
@Command(
        name = "backup",
        description = {
            "Saves the rooms and rulings of a running cluster to one file, or continuously to an archive.",
            "An ARCHIVE is a directory, or s3://BUCKET/PREFIX."
        })
public final class BackupCommand implements Callable<Integer> {
    private static final int DEFAULT_HISTORY_SECONDS = 86_400;

    /** A frozen node delays the archive by this much. */
    private static final Duration FOLLOW_ATTEMPT_TIMEOUT = Duration.ofSeconds(3);

    private static final Duration FOLLOW_RETRY_TIMEOUT = Duration.ofSeconds(20);

    @Mixin
    private ClusterAccess access;

    @Mixin
    private StoreOptions storeOptions;

    @Option(names = "--output", paramLabel = "FILE", description = "The backup to create. It must not exist.")
    private @Nullable Path outputFile;

    @Option(
            names = "--from",
            paramLabel = "ARCHIVE",
            description = "With --output: saves the archive's newest point, and needs no cluster.")
    private @Nullable String sourceArchive;

    @Option(
            names = "--until",
            paramLabel = "TIME",
            description = "With --from: omits every change after this time, such as 2027-01-10T20:15:00Z.")
    private @Nullable String untilText;

    @Option(
            names = "--follow",
            paramLabel = "ARCHIVE",
            description = "Sends the cluster's changes to the archive every second, until this process is stopped.")
    private @Nullable String targetArchive;

    @Option(
            names = "--history-s",
            paramLabel = "SECONDS",
            description = "With --follow: how far back --until reaches (default: " + DEFAULT_HISTORY_SECONDS
                    + "). Deleted and erased data leaves the archive after twice this time.")
    private @Nullable Integer historySeconds;

    @Option(
            names = "--unfollow",
            description = "Tells the cluster that its continuous backup has ended for good. Stop the followers first.")
    private boolean unfollows;

    @Override
    public Integer call() throws IOException, InterruptedException {
        validateOptions();
        if (sourceArchive != null) {
            extractPoint(sourceArchive, Objects.requireNonNull(outputFile));
            return 0;
        }
        HostClientOptions options = access.resolveOptions();
        try (AdminClient client = new AdminClient(
                targetArchive == null ? options : options.withTimeouts(FOLLOW_ATTEMPT_TIMEOUT, FOLLOW_RETRY_TIMEOUT))) {
            if (outputFile != null) {
                reportFile(new BackupExporter(client).saveCluster(outputFile), outputFile);
            } else if (targetArchive != null) {
                Duration history =
                        Duration.ofSeconds(Objects.requireNonNullElse(historySeconds, DEFAULT_HISTORY_SECONDS));
                try (ObjectStore store = storeOptions.openStore(targetArchive)) {
                    new ArchiveFollower(client, store, history).followCluster();
                }
            } else {
                String clusterId = client.waitForCurrentStatus().clusterId();
                for (int shard : client.listShardIds()) {
                    client.setArchivedPosition(clusterId, shard, null);
                }
                System.out.println("The cluster no longer has a continuous backup.");
            }
        }
        return 0;
    }

    private void validateOptions() {
        if (Collections.frequency(List.of(outputFile != null, targetArchive != null, unfollows), true) != 1) {
            throw new IllegalArgumentException("give exactly one of --output, --follow and --unfollow");
        }
        if (sourceArchive != null && outputFile == null) {
            throw new IllegalArgumentException("--from needs --output");
        }
        if (untilText != null && sourceArchive == null) {
            throw new IllegalArgumentException("--until needs --from");
        }
        if (historySeconds != null && (targetArchive == null || historySeconds < 1)) {
            throw new IllegalArgumentException("--history-s needs --follow, and must be at least 1");
        }
        if (outputFile != null && Files.exists(outputFile)) {
            throw new IllegalArgumentException("--output " + outputFile + " already exists");
        }
    }

    private void extractPoint(String archive, Path file) throws IOException {
        Instant until = untilText == null ? null : parseTime(untilText);
        try (ObjectStore store = storeOptions.openStore(archive)) {
            ArchiveCommit point = new ArchiveExtractor(store).savePoint(until, file);
            reportFile(point.shards().size(), file);
            System.out.printf(
                    "It holds cluster_id=%s as of %s.%n", point.clusterId(), Instant.ofEpochMilli(point.epochMillis()));
        }
    }

    private static Instant parseTime(String text) {
        try {
            return OffsetDateTime.parse(text.strip().replace(' ', 'T')).toInstant();
        } catch (DateTimeParseException exception) {
            throw new IllegalArgumentException(
                    "--until must be a time with its zone, such as 2027-01-10T20:15:00Z or 2027-01-10T21:15:00+01:00, but is "
                            + text,
                    exception);
        }
    }

    private static void reportFile(int shardCount, Path file) throws IOException {
        System.out.printf("Saved %d shards to %s (%,d bytes).%n", shardCount, file, Files.size(file));
    }
}
