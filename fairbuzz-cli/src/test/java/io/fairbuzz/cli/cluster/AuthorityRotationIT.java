package io.fairbuzz.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.cli.Main;
import io.fairbuzz.cli.launcher.LocalCluster;
import io.fairbuzz.cli.launcher.LocalClusterOptions;
import io.fairbuzz.server.transport.CertificateAuthority;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Follows the steps of docs/operations.md. Node n3 has an issued certificate, and the others have {@code ca.key}. */
@Tag("slow")
class AuthorityRotationIT extends ClusterFixture {
    /** The load must outlast nine restarts, which take over 160 s on a busy machine. */
    private static final int ROUND_COUNT = 65;

    @Test
    void replacesTheAuthorityWhileGamesContinue() throws Exception {
        Path keysDirectory = directory.resolve("keys");
        Path issuedDirectory = directory.resolve("issued");
        String keysOption = "--keys-dir=" + keysDirectory;
        String[] issueArguments = {"cluster", "certificate", keysOption, "--node-id=n3", "--output=" + issuedDirectory};
        LocalCluster.initializeDirectory(directory, 3, Map.of());
        String oldCertificate = Files.readString(keysDirectory.resolve("ca.crt"));
        assertCommandSucceeds(issueArguments);
        cluster = LocalCluster.start(LocalClusterOptions.of(directory, 3)
                .withNodeSettings(slot ->
                        slot.getNodeId().equals("n3") ? Map.of("peer.tls_dir", issuedDirectory.toString()) : Map.of()));

        try (var load =
                BackgroundLoad.startLoad(cluster.getManifestFile(), ROUND_COUNT, "{\"rooms\": 6, \"players\": 60}")) {
            for (String step : List.of("add", "activate", "retire")) {
                assertCommandSucceeds("cluster", "authority", step, keysOption);
                assertCommandSucceeds(issueArguments);
                for (String nodeId : List.of("n1", "n2", "n3")) {
                    cluster.stopNode(nodeId);
                    cluster.restartNode(nodeId);
                    cluster.waitUntilReady(nodeId);
                    waitForStatus(
                            "no risk after step " + step + " on " + nodeId,
                            status -> status.risks().isEmpty());
                    assertThat(cluster.getLogFile(nodeId))
                            .content()
                            .contains(CertificateAuthority.load(keysDirectory).describeTrust());
                }
            }
            load.assertStillPlaying();
            load.assertPassed();
        }

        assertThat(keysDirectory.resolve("ca.crt")).content().doesNotContain(oldCertificate);
        waitUntilHealthy(3);
    }

    private static void assertCommandSucceeds(String... arguments) {
        assertThat(Main.createCommandLine().execute(arguments)).isZero();
    }
}
