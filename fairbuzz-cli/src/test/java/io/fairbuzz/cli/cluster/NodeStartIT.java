package io.fairbuzz.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.cli.launcher.LocalCluster;
import io.fairbuzz.cli.launcher.LocalClusterOptions;
import io.fairbuzz.client.host.HostClient;
import io.fairbuzz.loadtest.faults.Polling;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Each test restarts the only node of a cluster with a changed command. */
@Tag("slow")
class NodeStartIT extends ClusterFixture {
    private static final Duration START_TIMEOUT = Duration.ofSeconds(90);

    private final List<String> command = new ArrayList<>();
    private HostClient host;
    private Process process;

    @BeforeEach
    void createStoppedCluster() throws IOException, InterruptedException {
        cluster = LocalCluster.start(LocalClusterOptions.of(directory, 1));
        cluster.stopNode("n1");
        command.addAll(cluster.getManifest().nodes().getFirst().command());
        host = new HostClient(getClientOptions());
    }

    @AfterEach
    void stopProcess() {
        if (process != null) {
            process.destroyForcibly().onExit().join();
        }
        host.close();
    }

    @Test
    void nodeRulesAlthoughItsLogPipeIsFull() throws Exception {
        // Nothing reads standard error. cat fills that pipe, and ends when it is closed.
        command.addAll(0, List.of("sh", "-c", "cat /dev/zero >&2 & exec \"$@\"", "sh"));
        process = new ProcessBuilder(command).start();

        Polling.waitUntil(this::isReady, "the readiness of n1", START_TIMEOUT);

        assertThat(playEmptyQuestion(host).question()).isEqualTo(1);
    }

    @Test
    void emptyFounderFormsNoClusterWhileAnotherSeedIsUnreachable() throws Exception {
        Path logFile = startFounderWithAnUnreachableSeed();

        Polling.waitUntil(
                () -> isReady() || Files.readString(logFile).contains("and all seeds run"),
                "the readiness of n1, or its periodic warning",
                START_TIMEOUT);

        assertThat(isReady()).as("n1 is ready").isFalse();
    }

    /** Such a node stays in its start for 6 s. Only an orderly stop stores the shutdown tokens that the start may have spent. */
    @Test
    void sigtermDuringTheStartStopsTheNodeInOrder() throws Exception {
        Path logFile = startFounderWithAnUnreachableSeed();
        Polling.waitUntil(
                () -> Files.readString(logFile).contains("cannot connect to nodeId=n2"),
                "the first dial",
                START_TIMEOUT);

        process.destroy();
        process.onExit().join();

        assertThat(logFile).content().contains("Node n1 has stopped");
    }

    @Test
    void emptyFounderWithOldKeysWaitsForAnExistingCluster() throws Exception {
        Files.setLastModifiedTime(
                directory.resolve("keys/ca.crt"), FileTime.from(Instant.now().minus(Duration.ofDays(1))));

        Path logFile = startEmptyFounder();

        Polling.waitUntil(
                () -> isReady() || Files.readString(logFile).contains("Not ready"),
                "the readiness of n1, or its periodic warning",
                START_TIMEOUT);
        assertThat(isReady()).as("n1 is ready").isFalse();
        assertThat(logFile).content().contains("Listening for an existing cluster for 60 s");
    }

    private Path startFounderWithAnUnreachableSeed() throws IOException {
        int peerPort =
                URI.create(cluster.getManifest().nodes().getFirst().httpUrl()).getPort() + 1;
        command.add("--set=cluster.seeds=n1@127.0.0.1:%d,n2@127.0.0.1:%d".formatted(peerPort, peerPort + 2));
        return startEmptyFounder();
    }

    private Path startEmptyFounder() throws IOException {
        command.add("--data-dir=" + directory.resolve("empty"));
        Path logFile = directory.resolve("founder.log");
        process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile())
                .start();
        return logFile;
    }

    private boolean isReady() {
        return host.sendOnce(0, "GET", "/readyz", null)
                .handle((response, failure) -> failure == null && response.status() / 100 == 2)
                .join();
    }
}
