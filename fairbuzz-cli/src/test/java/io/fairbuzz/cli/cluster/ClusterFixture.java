package io.fairbuzz.cli.cluster;

import io.fairbuzz.cli.Main;
import io.fairbuzz.cli.launcher.LocalCluster;
import io.fairbuzz.client.host.HostClient;
import io.fairbuzz.client.host.HostClientOptions;
import io.fairbuzz.loadtest.faults.Polling;
import io.fairbuzz.protocol.cluster.ClusterManifest;
import io.fairbuzz.protocol.cluster.ClusterStatus;
import io.fairbuzz.protocol.host.QuestionBody;
import io.fairbuzz.protocol.host.RoomSettings;
import io.fairbuzz.protocol.host.Ruling;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Operates a cluster of real processes, which each test starts, through the operator's commands. */
@Timeout(600)
abstract class ClusterFixture {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    LocalCluster cluster;

    @AfterEach
    void stopCluster() {
        if (cluster != null) {
            cluster.close();
        }
    }

    /** Returns the ruling of question 1 in a new room without players. */
    static Ruling playEmptyQuestion(HostClient host) {
        String roomId = host.createRoom(RoomSettings.DEFAULT).join();
        host.openQuestion(roomId, 1, QuestionBody.of("Buzz!")).join();
        return host.awaitRuling(roomId, 1).join();
    }

    int runCommand(String... arguments) {
        return Main.createCommandLine()
                .execute(Stream.concat(Stream.of(arguments), Stream.of("--cluster=" + cluster.getManifestFile()))
                        .toArray(String[]::new));
    }

    /** Returns options for the given nodes, or for all if none is given. */
    HostClientOptions getClientOptions(String... nodeIds) throws IOException {
        ClusterManifest manifest = cluster.getManifest();
        List<URI> urls = manifest.nodes().stream()
                .filter(node -> nodeIds.length == 0 || List.of(nodeIds).contains(node.nodeId()))
                .map(node -> URI.create(node.httpUrl()))
                .toList();
        return HostClientOptions.of(urls, manifest.apiKey());
    }

    ClusterStatus waitForStatus(String description, Predicate<ClusterStatus> condition) throws Exception {
        return waitForStatus(description, Duration.ofSeconds(90), condition);
    }

    ClusterStatus waitForStatus(String description, Duration maxDuration, Predicate<ClusterStatus> condition)
            throws Exception {
        long startNanos = System.nanoTime();
        try (AdminClient client = new AdminClient(getClientOptions())) {
            try {
                Polling.waitUntil(() -> condition.test(client.getStatus()), description, maxDuration);
            } catch (IOException timeout) {
                throw new AssertionError(StatusText.formatStatus(client.getStatus()), timeout);
            }
            System.out.printf("Waited %.1f s for %s%n", (System.nanoTime() - startNanos) / 1e9, description);
            return client.getStatus();
        }
    }

    /** Waits until {@code nodeCount} nodes are up, each leads a shard, and every shard has its preferred leader. */
    ClusterStatus waitUntilHealthy(int nodeCount) throws Exception {
        return waitForStatus(
                nodeCount + " healthy nodes",
                status -> status.risks().isEmpty()
                        && status.nodes().stream()
                                        .filter(node -> node.state().equals("up") && node.leaderCount() > 0)
                                        .count()
                                == nodeCount
                        && status.shards().stream()
                                .allMatch(shard -> shard.state().equals("healthy")
                                        && shard.replicas().getFirst().nodeId().equals(shard.leader())));
    }
}
