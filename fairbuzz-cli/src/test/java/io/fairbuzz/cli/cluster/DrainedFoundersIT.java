package io.fairbuzz.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.cli.launcher.LocalCluster;
import io.fairbuzz.cli.launcher.LocalClusterOptions;
import io.fairbuzz.client.host.HostClient;
import io.fairbuzz.protocol.host.Ruling;
import io.fairbuzz.server.storage.Directories;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class DrainedFoundersIT extends ClusterFixture {
    @Test
    void drainedFoundersWithEmptyDisksFormNoSecondCluster() throws Exception {
        cluster = LocalCluster.start(
                LocalClusterOptions.of(directory, 3).withJvmOptions(List.of("-XX:TieredStopAtLevel=1")));
        cluster.addNodes(3);
        try (HostClient founder = new HostClient(getClientOptions("n1"))) {
            Ruling ruling = playEmptyQuestion(founder);
            assertThat(runCommand("drain", "n1", "n2", "n3")).isZero();
            List<String> founders = List.of("n1", "n2", "n3");
            founders.forEach(cluster::killNode);

            for (String nodeId : founders) {
                Directories.deleteRecursively(directory.resolve(nodeId, "data"));
                cluster.restartNode(nodeId);
            }

            assertThat(founder.awaitRuling(ruling.roomId(), 1).join()).isEqualTo(ruling);
        }
    }
}
