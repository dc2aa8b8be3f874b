package io.fairbuzz.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.cli.launcher.LocalCluster;
import io.fairbuzz.cli.launcher.LocalClusterOptions;
import io.fairbuzz.client.host.HostClient;
import io.fairbuzz.protocol.host.Ruling;
import io.fairbuzz.server.storage.Directories;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class DrainedFoundersIT extends ClusterFixture {
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void drainedFoundersWithEmptyDisksFormNoSecondCluster(int founderCount) throws Exception {
        cluster = LocalCluster.start(
                LocalClusterOptions.of(directory, founderCount).withJvmOptions(List.of("-XX:TieredStopAtLevel=1")));
        cluster.addNodes(3);
        try (HostClient founder = new HostClient(getClientOptions("n1"))) {
            Ruling ruling = playEmptyQuestion(founder);
            List<String> founders = List.of("n1", "n2", "n3").subList(0, founderCount);
            assertThat(runCommand(
                            Stream.concat(Stream.of("drain"), founders.stream()).toArray(String[]::new)))
                    .isZero();
            founders.forEach(cluster::killNode);

            for (String nodeId : founders) {
                Directories.deleteRecursively(directory.resolve(nodeId, "data"));
                cluster.restartNode(nodeId);
            }

            assertThat(founder.awaitRuling(ruling.roomId(), 1).join()).isEqualTo(ruling);
        }
    }
}
