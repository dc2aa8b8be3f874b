package io.fairbuzz.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fairbuzz.cli.launcher.LocalCluster;
import io.fairbuzz.cli.launcher.LocalClusterOptions;
import io.fairbuzz.client.host.HostClient;
import io.fairbuzz.protocol.host.Ruling;
import io.fairbuzz.server.storage.Directories;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class ForeignDirectoryIT extends ClusterFixture {
    /** The foreign directory has a quorum by itself, so the node could serve it without any peer. */
    @Test
    void nodeWithTheDirectoryOfAOneNodeClusterExitsAndRejoinsWithAnEmptyOne() throws Exception {
        LocalCluster.start(LocalClusterOptions.of(directory.resolve("foreign"), 1))
                .close();
        cluster = LocalCluster.start(LocalClusterOptions.of(directory.resolve("own"), 3));
        Path data = directory.resolve("own/n1/data");
        try (HostClient others = new HostClient(getClientOptions("n2", "n3"));
                HostClient first = new HostClient(getClientOptions("n1"))) {
            Ruling ruling = playEmptyQuestion(others);
            cluster.killNode("n1");
            Directories.deleteRecursively(data);
            Files.move(directory.resolve("foreign/n1/data"), data);

            cluster.restartNode("n1");

            assertThatThrownBy(() -> cluster.waitUntilReady("n1"))
                    .hasMessageContainingAll("exited with code 70", "belongs to another cluster");
            assertThat(others.awaitRuling(ruling.roomId(), 1).join()).isEqualTo(ruling);
            Directories.deleteRecursively(data);
            cluster.restartNode("n1");
            cluster.waitUntilReady("n1");
            assertThat(first.awaitRuling(ruling.roomId(), 1).join()).isEqualTo(ruling);
        }
    }

    @Test
    void diskErrorInTheMigrationOfFormat1ExitsWithCode70() throws Exception {
        cluster = LocalCluster.start(LocalClusterOptions.of(directory, 1));
        cluster.killNode("n1");
        Path data = directory.resolve("n1/data");
        Directories.deleteRecursively(data);
        Files.createFile(Files.createDirectories(data.resolve("control")).resolve("log"));

        cluster.restartNode("n1");

        assertThatThrownBy(() -> cluster.waitUntilReady("n1")).hasMessageContaining("exited with code 70");
        assertThat(cluster.getLogFile("n1")).content().contains("cannot migrate");
    }
}
