package io.fairbuzz.cli.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.type.TypeReference;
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
    private static final String MISSING_JUDGEMENTS_FIELD = ",\"judgements_may_be_missing\":true";

    Path getFile(String fileName) {
        return Path.of("src/test/resources", name, fileName);
    }

    /** Prepares {@code clusterDirectory} for a {@link LocalCluster}, and returns the node's data directory. */
    Path extractCluster(Path clusterDirectory) throws IOException, InterruptedException {
        LocalCluster.initializeDirectory(clusterDirectory, 1, Map.of());
        Path nodeDirectory = Files.createDirectories(clusterDirectory.resolve("n1"));
        extractFile("data.tar.gz", nodeDirectory);
        return nodeDirectory.resolve("data");
    }

    void extractFile(String fileName, Path outputDirectory) throws IOException, InterruptedException {
        Process tar = new ProcessBuilder("tar", "-xzf", getFile(fileName).toString(), "-C", outputDirectory.toString())
                .start();
        assertThat(tar.waitFor()).isZero();
    }

    /** Returns the rooms that have an open question. */
    List<String> listRoomIds() throws IOException {
        return listRoutes("/answers/tied").stream()
                .map(route -> route.split("/", -1)[3])
                .distinct()
                .toList();
    }

    List<String> listRoutes(String suffix) throws IOException {
        return readResponses().keySet().stream()
                .filter(route -> route.endsWith(suffix))
                .toList();
    }

    void assertSameResponses(HostClient client) throws IOException {
        readResponses()
                .forEach((route, expected) ->
                        assertThat(readBody(client, route)).as(route).isEqualTo(expected));
    }

    /** A restored cluster has no join code, scheduled question or continuous backup, and cannot know an open room's later judgements. */
    void assertRestoredResponses(HostClient client) throws IOException {
        // These rooms were open in the backup, even if a test has closed one since the restore.
        List<String> openRoomIds = listRoomIds();
        readResponses().forEach((route, expected) -> {
            String body = readBody(client, route);
            if (route.endsWith("/join-code") || expected.contains("\"state\":\"scheduled\"")) {
                assertThat(body).as(route).containsPattern("\"code\":\"(join_code_not_found|not_in_backup)\"");
                return;
            }
            boolean isOutcomeOfOpenRoom = expected.contains("\"judgements\":")
                    && (openRoomIds.stream().anyMatch(route::contains)
                            || !readBody(client, route.replaceFirst("/questions/.*", ""))
                                    .contains("\"closed\":true"));
            assertThat(body.contains(MISSING_JUDGEMENTS_FIELD)).as(route).isEqualTo(isOutcomeOfOpenRoom);
            assertThat(body.replace(MISSING_JUDGEMENTS_FIELD, ""))
                    .as(route)
                    .isEqualTo(expected.replaceFirst(",\"archived_position\":[0-9]+", ""));
        });
    }

    static String readBody(HostClient client, String route) {
        return new String(client.sendWithRetry("GET", route, null).join().body(), UTF_8);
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

    /** Returns the bodies by route, in the file's order. */
    private Map<String, String> readResponses() throws IOException {
        Map<String, String> responses =
                new ObjectMapper().readValue(getFile("responses.json").toFile(), new TypeReference<>() {});
        assertThat(responses).hasSizeGreaterThan(20);
        return responses;
    }
}
