package io.fairbuzz.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.cli.launcher.LocalCluster;
import io.fairbuzz.cli.launcher.LocalClusterOptions;
import io.fairbuzz.client.host.HostClient;
import io.fairbuzz.loadtest.faults.ClusterProcesses;
import io.fairbuzz.loadtest.faults.NodeProcess;
import io.fairbuzz.loadtest.faults.Polling;
import io.fairbuzz.protocol.host.Ruling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Two processes with one node ID would have one vote each. */
@Tag("slow")
class NodeIdTakeoverIT extends ClusterFixture {
    /** Not a seed, because the other nodes keep a seed's configured address. */
    private static final String NODE_ID = "n6";

    private Process successor;

    @AfterEach
    void stopSuccessor() {
        if (successor != null) {
            successor.destroyForcibly().onExit().join();
        }
    }

    @Test
    void refusesTheIdOfARunningNodeAndHaltsAPausedNodeThatLostIt() throws Exception {
        cluster = LocalCluster.start(LocalClusterOptions.of(directory, 6));
        try (ClusterProcesses processes = new ClusterProcesses(cluster.getManifestFile());
                HostClient host = new HostClient(getClientOptions("n1"))) {
            NodeProcess original = processes.getNode(NODE_ID);
            Ruling expectedRuling = playEmptyQuestion(host);
            waitUntilHealthy(6);
            Path successorLog = directory.resolve("successor.log");
            int successorPort = original.getHttpUrl().getPort() + 2;
            successor = startSuccessor(successorPort, successorLog);
            Polling.waitUntil(
                    () -> Files.readString(successorLog).contains("is in use by the running node"),
                    "the refusal of the successor",
                    Duration.ofSeconds(90));
            assertThat(directory.resolve("successor/shards")).isEmptyDirectory();

            original.pause();
            waitForStatus(
                    "the successor's address",
                    status -> status.nodes().getLast().httpUrl().endsWith(":" + successorPort));
            original.resume();
            original.waitUntilExited();

            assertThat(original.getLogPath()).content().contains("FATAL", "has taken over node.id=" + NODE_ID);
            assertThat(directory.resolve(NODE_ID + "/data/taken-over")).exists();
            waitUntilHealthy(6);
            assertThat(host.awaitRuling(expectedRuling.roomId(), 1).join()).isEqualTo(expectedRuling);
        }
    }

    private Process startSuccessor(int clientPort, Path logFile) throws IOException {
        List<String> command =
                new ArrayList<>(cluster.getManifest().nodes().getLast().command());
        command.addAll(List.of(
                "--data-dir=" + directory.resolve("successor"),
                "--set=client.listen=127.0.0.1:" + clientPort,
                "--set=peer.listen=127.0.0.1:" + (clientPort + 1),
                "--set=peer.advertise=127.0.0.1:" + (clientPort + 1)));
        return new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile())
                .start();
    }
}
