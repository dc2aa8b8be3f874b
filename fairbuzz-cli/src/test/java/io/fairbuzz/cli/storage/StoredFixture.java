package io.fairbuzz.cli.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.fairbuzz.cli.launcher.LocalCluster;
import io.fairbuzz.client.host.HostClient;
import io.fairbuzz.client.host.HostClientOptions;
import io.fairbuzz.protocol.cluster.ClusterManifest;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** What a one-node cluster left after SIGKILL, with the responses that it gave before. */
record StoredFixture(String name) {
    Path getFile(String fileName) {
        return Path.of("src/test/resources", name, fileName);
    }

    /** Prepares {@code clusterDirectory} for a {@link LocalCluster}, and returns the node's data directory. */
    Path extractCluster(Path clusterDirectory) throws IOException, InterruptedException {
        LocalCluster.initializeDirectory(clusterDirectory, 1, Map.of());
        Path nodeDirectory = Files.createDirectories(clusterDirectory.resolve("n1"));
        Process tar = new ProcessBuilder(
                        "tar", "-xzf", getFile("data.tar.gz").toString(), "-C", nodeDirectory.toString())
                .start();
        assertThat(tar.waitFor()).isZero();
        return nodeDirectory.resolve("data");
    }

    List<String> listRoomIds() throws IOException {
        return readResponses()
                .propertyStream()
                .map(response -> response.getKey().split("/", -1))
                .filter(segments -> segments[2].equals("rooms"))
                .map(segments -> segments[3])
                .distinct()
                .toList();
    }

    void assertSameResponses(HostClient client) throws IOException {
        assertResponses(client, "");
    }

    /** The fixture's rooms are open, so each restored outcome has one more field. */
    void assertRestoredResponses(HostClient client) throws IOException {
        assertResponses(client, ",\"judgements_may_be_missing\":true");
    }

    private void assertResponses(HostClient client, String outcomeSuffix) throws IOException {
        assertThat(readResponses()).hasSizeGreaterThan(20);
        for (Map.Entry<String, JsonNode> expected : readResponses().properties()) {
            byte[] body =
                    client.sendWithRetry("GET", expected.getKey(), null).join().body();
            String text = expected.getValue().asText();
            assertThat(new String(body, UTF_8))
                    .as(expected.getKey())
                    .isEqualTo(
                            text.contains("\"judgements\":") ? text.replaceFirst("}+$", outcomeSuffix + "$0") : text);
        }
    }

    static HostClient connectClient(LocalCluster cluster) throws IOException {
        return connectClient(cluster.getManifest());
    }

    static HostClient connectClient(ClusterManifest manifest) {
        return new HostClient(HostClientOptions.of(
                manifest.nodes().stream()
                        .map(node -> URI.create(node.httpUrl()))
                        .toList(),
                manifest.apiKey()));
    }

    private JsonNode readResponses() throws IOException {
        return new ObjectMapper().readTree(getFile("responses.json").toFile());
    }
}
