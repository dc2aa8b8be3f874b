package io.fairbuzz.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SettingsTest {
    private static final String FILE_TEXT = """
            # comment
            node.id = n1
            node.data_dir=data

            cluster.founders=n1, n2,n3
            cluster.seeds=n1@a.example:7401,n2@[::1]:7401
            """;

    @TempDir
    private Path directory;

    @Test
    void derivesAddressesFromTheHostAndResolvesPathsAgainstTheFile() throws IOException {
        Settings settings = Settings.loadFile(
                writeFile(FILE_TEXT.replace("\n", " \r\n")), Map.of("node.host", "a.example", "node.port", "9000"));
        NodeConfig node = NodeConfig.parse(settings);

        assertThat(node.dataDirectory()).isEqualTo(directory.resolve("data"));
        assertThat(node.clientUrl()).isEqualTo("http://a.example:9000");
        assertThat(node.peerAdvertise()).isEqualTo(new HostPort("a.example", 9001));
        assertThat(node.machine()).isEqualTo("a.example");
        assertThat(ClusterConfig.parse(settings).founders()).containsExactly("n1", "n2", "n3");
    }

    @ParameterizedTest
    @CsvSource({"quiz_n1, quiz_n1", "fd00::1, [fd00::1]", "[fd00::1], [fd00::1]"})
    void acceptsTheHostsOfContainerPlatforms(String host, String expectedHost) throws IOException {
        NodeConfig node = NodeConfig.parse(Settings.loadFile(writeFile(FILE_TEXT), Map.of("node.host", host)));

        assertThat(node.peerAdvertise().host()).isEqualTo(expectedHost);
        assertThat(NodeConfig.parseBaseUrl(node.clientUrl())).isEqualTo("http://" + expectedHost + ":7400");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "node.id|../n1",
                "node.port|99999999999",
                "node.host|a b",
                "node.host|abc:7400",
                "node.data_dir|\"/data\"",
                "node.data_dir|/data # disk 2",
                "peer.listen|0.0.0.0:7401",
                "client.listen|host:0",
                "client.url|ftp://host",
                "peer.source_address|name",
                "cluster.seeds|host:7401",
                "cluster.founders|n1,n1,n2",
                "cluster.replication_factor|2",
                "cluster.initial_node_count|2",
                "Node.Zone|east"
            })
    void anErrorNamesTheKeyAndTheValue(String key, String value) throws IOException {
        Settings settings = Settings.loadFile(writeFile(FILE_TEXT), Map.of(key, value));

        assertThatThrownBy(() -> parseAllSections(settings))
                .isInstanceOf(ConfigException.class)
                .hasMessageContaining(key + "=\"" + value + "\"");
    }

    @Test
    void namesAnUnsupportedEncoding() throws IOException {
        Path file = writeFile("\uFEFF" + FILE_TEXT);
        assertThatThrownBy(() -> Settings.readValues(file)).hasMessageContaining("byte order mark");

        Files.writeString(file, FILE_TEXT, StandardCharsets.UTF_16);
        assertThatThrownBy(() -> Settings.readValues(file)).hasMessageContaining("not valid UTF-8");
    }

    private static void parseAllSections(Settings settings) {
        NodeConfig.parse(settings);
        ClusterConfig.parse(settings);
        settings.rejectUnknownKeys();
    }

    private Path writeFile(String text) throws IOException {
        return Files.writeString(directory.resolve("fairbuzz.properties"), text);
    }
}
