package io.fairbuzz.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.cli.launcher.LocalCluster;
import io.fairbuzz.cli.launcher.LocalClusterOptions;
import io.fairbuzz.client.host.HostClient;
import io.fairbuzz.protocol.host.Ruling;
import java.nio.file.Files;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClusterCommandsIT extends ClusterFixture {
    @Test
    void aRulingSurvivesTheReplacementOfAFounderAndARestartOnOtherPorts() throws Exception {
        cluster = startCluster(3);
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(cluster.getManifestFile())))
                .isEqualTo("rw-------");
        Ruling expectedRuling;
        try (HostClient host = new HostClient(getClientOptions())) {
            expectedRuling = playEmptyQuestion(host);
            assertThat(host.sendWithRetry(0, "GET", "/v1/rooms/r99-0123456789abcdef", null)
                            .join()
                            .status())
                    .isEqualTo(404);
        }
        assertThat(runCommand("drain", "n1"))
                .as("a drain that leaves 2 machines")
                .isEqualTo(1);

        cluster.addNodes(1);
        assertThat(runCommand("drain", "n1")).isZero();
        assertThat(waitUntilHealthy(3).controlMembers()).containsExactlyInAnyOrder("n2", "n3", "n4");
        assertThat(runCommand("status")).isZero();

        cluster.close();
        cluster = startCluster(4);
        try (HostClient host = new HostClient(getClientOptions("n4"))) {
            String target = "/v1/rooms/" + expectedRuling.roomId() + "/questions/1/ruling?replica=local";
            assertThat(host.sendWithRetry("GET", target, null).join().decodeBody(Ruling.class))
                    .isEqualTo(expectedRuling);
        }
    }

    private LocalCluster startCluster(int nodeCount) throws Exception {
        return LocalCluster.start(
                LocalClusterOptions.of(directory, nodeCount).withJvmOptions(List.of("-XX:TieredStopAtLevel=1")));
    }
}
