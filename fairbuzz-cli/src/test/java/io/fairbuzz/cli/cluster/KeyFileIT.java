package io.fairbuzz.cli.cluster;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fairbuzz.cli.launcher.LocalCluster;
import io.fairbuzz.cli.launcher.LocalClusterOptions;
import io.fairbuzz.server.auth.KeyFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class KeyFileIT extends ClusterFixture {
    @Test
    void statusReportsADifferingOrInvalidFileAndAnotherStampKeyPreventsTheStart() throws Exception {
        Path clusterDirectory = directory.resolve("cluster");
        LocalCluster.initializeDirectory(clusterDirectory, 3, Map.of());
        Path keysFile =
                Files.copy(clusterDirectory.resolve("keys/client-keys.json"), directory.resolve("n3-keys.json"));
        KeyFile keys = KeyFile.read(keysFile);
        String validText = Files.readString(keysFile);
        cluster = LocalCluster.start(LocalClusterOptions.of(clusterDirectory, 3)
                .withNodeSettings(slot ->
                        slot.getNodeId().equals("n3") ? Map.of("client.keys_file", keysFile.toString()) : Map.of()));
        waitUntilHealthy(3);

        Files.writeString(keysFile, validText.replace(keys.tokenKeys().getFirst(), "t".repeat(32)));
        waitForRisk("token_keys of client.keys_file differs between these groups of nodes: n1, n2; n3.");
        Files.writeString(keysFile, validText + ",");
        waitForRisk("On n3: A changed file is invalid");

        cluster.stopNode("n3");
        Files.writeString(keysFile, validText.replace(keys.stampKey(), "s".repeat(32)));
        cluster.restartNode("n3");
        assertThatThrownBy(() -> cluster.waitUntilReady("n3"))
                .hasMessageContainingAll("exited with code 70", "another stamp_key");

        Files.writeString(keysFile, validText);
        cluster.restartNode("n3");
        waitUntilHealthy(3);
    }

    @Test
    void anotherStampKeyPreventsTheStartAlthoughOnlyOneSeedAnswers() throws Exception {
        cluster = LocalCluster.start(LocalClusterOptions.of(directory, 3));
        waitUntilHealthy(3);
        cluster.killNode("n2");
        cluster.killNode("n3");
        // n1 keeps the stamp_key with which it started.
        Path keysFile = directory.resolve("keys/client-keys.json");
        Files.writeString(
                keysFile,
                Files.readString(keysFile).replace(KeyFile.read(keysFile).stampKey(), "s".repeat(32)));

        cluster.restartNode("n3");

        assertThatThrownBy(() -> cluster.waitUntilReady("n3"))
                .hasMessageContainingAll("exited with code 70", "another stamp_key");
    }

    private void waitForRisk(String expectedText) throws Exception {
        waitForStatus(expectedText, status -> status.risks().stream().anyMatch(risk -> risk.contains(expectedText)));
    }
}
