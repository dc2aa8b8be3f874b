package io.fairbuzz.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.fairbuzz.cli.cluster.AdminClient;
import io.fairbuzz.client.host.HostClientOptions;
import io.fairbuzz.core.archive.BackupPage;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BackupExporterTest {
    private volatile int protocolVersion = 4;
    private volatile int laterProtocolVersion = 4;
    private volatile String shardsJson = "{\"shard\": 0}";

    private int saveBackup(Path directory) throws Exception {
        HttpServer server = HttpServer.create(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::serveRequest);
        server.start();
        try (var client = new AdminClient(HostClientOptions.of(
                List.of(URI.create("http://127.0.0.1:" + server.getAddress().getPort())), "key"))) {
            return new BackupExporter(client).saveCluster(directory.resolve("backup"));
        } finally {
            server.stop(0);
        }
    }

    @Test
    void refusesAClusterOfAnEarlierRelease(@TempDir Path directory) {
        protocolVersion = 3;
        shardsJson = "{\"shard\": 0}, {\"shard\": 1}";

        assertThatThrownBy(() -> saveBackup(directory))
                .hasMessageContainingAll("protocol_version=3", "the cluster's release");
    }

    @ParameterizedTest
    @CsvSource({"4, 3", "5, 4", "6, 5"})
    void formatDependsOnTheProtocolVersionAtTheEndOfTheBackup(
            int finalVersion, int expectedFormat, @TempDir Path directory) throws Exception {
        laterProtocolVersion = finalVersion;
        shardsJson = "{\"shard\": 0}, {\"shard\": 1}";

        saveBackup(directory);

        try (var zip = new ZipFile(directory.resolve("backup").toFile())) {
            assertThat(zip.getInputStream(zip.getEntry(BackupFile.INDEX_ENTRY)))
                    .asString(UTF_8)
                    .contains("\"format_version\":" + expectedFormat);
        }
    }

    @Test
    void savesAShardThatADeposedControlLeaderOmits(@TempDir Path directory) throws Exception {
        assertThat(saveBackup(directory)).isEqualTo(2);
    }

    @Test
    void startsAgainWithoutANewShardWhoseNodeHasFailed(@TempDir Path directory) throws Exception {
        shardsJson = "{\"shard\": 0}, {\"shard\": 1}, {\"shard\": 2}";

        assertThat(saveBackup(directory)).isEqualTo(2);
    }

    /** The first status lacks shard 1, and the later ones have {@link #laterProtocolVersion}. */
    private void serveRequest(HttpExchange exchange) throws IOException {
        String target = exchange.getRequestURI().toString();
        if (target.equals("/v1/cluster")) {
            String status = """
                    {"protocol_version": %d, "control_leader": "n1", "shards": [%s]}""".formatted(protocolVersion, shardsJson);
            shardsJson = "{\"shard\": 0}, {\"shard\": 1}";
            protocolVersion = laterProtocolVersion;
            sendResponse(exchange, 200, status.getBytes(UTF_8));
        } else if (target.equals("/v1/feeds")) {
            sendResponse(exchange, 200, "{\"partitions\": [\"0\", \"1\"]}".getBytes(UTF_8));
        } else if (target.contains("/shards/2/")) {
            sendResponse(exchange, 404, """
                    {"status": 404, "code": "feed_not_found", "detail": "shard=2 does not exist"}""".getBytes(UTF_8));
        } else if (target.contains("checkpoint_id=")) {
            sendResponse(exchange, 200, new BackupPage(4, List.of()).encode());
        } else {
            sendResponse(exchange, 200, """
                    {"checkpoint_id": 1, "keys": [{"kid": "k", "kty": "OKP", "crv": "Ed25519", "x": "%s"}]}""".formatted("A".repeat(43)).getBytes(UTF_8));
        }
    }

    private static void sendResponse(HttpExchange exchange, int status, byte[] body) throws IOException {
        try (exchange) {
            exchange.sendResponseHeaders(status, body.length);
            exchange.getResponseBody().write(body);
        }
    }
}
