package io.fairbuzz.loadtest.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.fairbuzz.protocol.cluster.ClusterManifest;
import io.fairbuzz.protocol.cluster.ClusterManifest.NodeEntry;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.SelfSignedCertificate;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterProcessesTest {
    @Test
    @SuppressWarnings(
            "deprecation") // SelfSignedCertificate's replacement is in a module that the product does not need.
    void restartTrustsAndKeepsTheManifestsAuthority(@TempDir Path directory) throws Exception {
        var certificate = new SelfSignedCertificate("localhost", "EC", 256);
        var context = (JdkSslContext) SslContextBuilder.forServer(certificate.key(), certificate.cert())
                .sslProvider(SslProvider.JDK)
                .build();
        HttpsServer server = HttpsServer.create(new InetSocketAddress("localhost", 0), 0, "/readyz", exchange -> {
            exchange.sendResponseHeaders(200, -1);
            exchange.close();
        });
        server.setHttpsConfigurator(new HttpsConfigurator(context.context()));
        server.start();
        List<String> command = List.of("sleep", "300");
        var node = new NodeEntry(
                "n1",
                new ProcessBuilder(command).start().pid(),
                "https://localhost:" + server.getAddress().getPort(),
                directory.resolve("data").toString(),
                command);
        Path manifestFile = directory.resolve(ClusterManifest.FILE_NAME);
        String caFile = certificate.certificate().getPath();
        new ClusterManifest("key", List.of(node), caFile).writeFile(manifestFile);

        try (ClusterProcesses processes = new ClusterProcesses(manifestFile)) {
            try {
                processes.restartAll();
            } finally {
                processes.getNode("n1").kill();
            }
            assertThat(ClusterManifest.readFile(manifestFile).caFile()).isEqualTo(caFile);
        } finally {
            server.stop(0);
            certificate.delete();
        }
    }
}
