package io.fairbuzz.cli.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.cli.launcher.LocalCluster;
import io.fairbuzz.cli.launcher.LocalClusterOptions;
import io.fairbuzz.client.host.HostClient;
import io.fairbuzz.client.host.HostClientOptions;
import io.fairbuzz.protocol.host.HostJson;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Opens a data directory that release 0.1.0 left after SIGKILL: a snapshot, log entries after it and an open question.
 * Never regenerate it. A release that changes the format must migrate this directory.
 */
class StoredFormatIT {
    static final Path FIXTURE = Path.of("src/test/resources/stored-format-1");

    @TempDir
    Path directory;

    @Test
    void formatOneServesTheSameBytesAndResumesItsOpenQuestion() throws Exception {
        LocalCluster.initializeDirectory(directory, 1, Map.of());
        Path nodeDirectory = Files.createDirectories(directory.resolve("n1"));
        assertThat(new ProcessBuilder(
                                "tar",
                                "-xzf",
                                FIXTURE.resolve("data.tar.gz").toString(),
                                "-C",
                                nodeDirectory.toString())
                        .start()
                        .waitFor())
                .isZero();
        var expectedResponses =
                HostJson.MAPPER.readTree(FIXTURE.resolve("responses.json").toFile());
        assertThat(expectedResponses).hasSize(25);

        try (var cluster = LocalCluster.start(LocalClusterOptions.of(directory, 1));
                var client = new HostClient(HostClientOptions.of(
                        List.of(URI.create(
                                cluster.getManifest().nodes().getFirst().httpUrl())),
                        cluster.getManifest().apiKey()))) {
            for (var expected : expectedResponses.properties()) {
                byte[] body = client.sendWithRetry("GET", expected.getKey(), null)
                        .join()
                        .body();
                assertThat(new String(body, StandardCharsets.UTF_8))
                        .as(expected.getKey())
                        .isEqualTo(expected.getValue().asText());
            }
            String roomId = expectedResponses.fieldNames().next().split("/", -1)[3];
            assertThat(client.awaitRuling(roomId, 3).get(60, TimeUnit.SECONDS).ranking())
                    .extracting(entry -> entry.playerId())
                    .startsWith("zoë 🎉")
                    .containsExactlyInAnyOrder("zoë 🎉", "<b>\"x\"", "tied");
        }
    }
}
