package io.fairbuzz.server.transport;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AuthorityRotationTest {
    @TempDir
    private Path directory;

    private AuthorityRotation rotation;

    @BeforeEach
    void createAuthority() throws IOException {
        CertificateAuthority.generate().save(directory);
        rotation = new AuthorityRotation(directory);
    }

    /** Expected to fail: nodes cannot renew their certificates, so none expires. */
    @Test
    void authorityExpiresWithinACentury() {
        Instant expiry =
                CertificateAuthority.generate().getCertificate().getNotAfter().toInstant();
        assertThatThrownBy(() -> assertThat(expiry).isBefore(Instant.now().plus(Duration.ofDays(36_500))))
                .isInstanceOf(AssertionError.class);
    }

    @Test
    @Tag("slow")
    void nodesConnectOnlyIfTheyAreAtMostOneStepApart() throws IOException {
        List<NodeCredentials> credentialsByStep = new ArrayList<>(List.of(issueCredentials("initial")));
        rotation.addNewAuthority();
        credentialsByStep.add(issueCredentials("added"));
        rotation.activateNewAuthority();
        credentialsByStep.add(issueCredentials("activated"));
        rotation.retireOldAuthority();
        credentialsByStep.add(issueCredentials("retired"));

        for (int clientStep = 0; clientStep < credentialsByStep.size(); clientStep++) {
            for (int serverStep = 0; serverStep < credentialsByStep.size(); serverStep++) {
                if (clientStep != serverStep) {
                    assertThat(canConnect(credentialsByStep.get(clientStep), credentialsByStep.get(serverStep)))
                            .as("clientStep=%d serverStep=%d", clientStep, serverStep)
                            .isEqualTo(Math.abs(clientStep - serverStep) == 1);
                }
            }
        }
    }

    @Test
    void refusesStepsOutOfOrder() throws IOException {
        assertThatThrownBy(rotation::activateNewAuthority).hasMessageContaining("must directly follow add");
        assertThatThrownBy(rotation::retireOldAuthority).hasMessageContaining("none to retire");
        rotation.addNewAuthority();
        String expectedTrust = CertificateAuthority.load(directory).describeTrust();
        assertThatThrownBy(rotation::addNewAuthority).hasMessageEndingWith("the next step is activate");
        assertThatThrownBy(rotation::retireOldAuthority).hasMessageContaining("must follow activate");
        assertThat(issueCredentials("n1").describeTrust()).isEqualTo(expectedTrust);
        rotation.activateNewAuthority();
        assertThatThrownBy(rotation::addNewAuthority).hasMessageEndingWith("the next step is retire");
    }

    @Test
    void refusesToRetireTheNewAuthorityInACopyFromBeforeActivate() throws IOException {
        rotation.addNewAuthority();
        Files.delete(directory.resolve("ca-next.key"));

        assertThatThrownBy(rotation::retireOldAuthority).hasMessageContaining("key of the old authority");
        assertThat(CertificateAuthority.load(directory).getTrustedCertificates())
                .hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"UTF-8", "UTF-16LE", "UTF-16BE"})
    void readsPemBlocksThatEachHaveAByteOrderMark(String charsetName) throws IOException {
        rotation.addNewAuthority();
        String expectedTrust = CertificateAuthority.load(directory).describeTrust();
        for (Path file : List.of(directory.resolve("ca.crt"), directory.resolve("ca.key"))) {
            String text = Files.readString(file)
                    .replace("-----BEGIN", "\uFEFF-----BEGIN")
                    .replace("\n", "\r\n");
            Files.writeString(file, text, Charset.forName(charsetName));
        }

        assertThat(CertificateAuthority.load(directory).describeTrust()).isEqualTo(expectedTrust);
    }

    @Test
    void refusesAKeyOfNoTrustedAuthorityAndAnEmptyCertificateFile() throws IOException {
        CertificateAuthority.generate().savePrivateKey(directory.resolve("ca.key"));
        assertThatThrownBy(rotation::retireOldAuthority)
                .hasMessageContaining("ca.key is not the EC key of any certificate");
        Files.writeString(directory.resolve("ca.crt"), "");
        assertThatThrownBy(rotation::addNewAuthority).hasMessageContaining("ca.crt is not a PEM certificate");
    }

    private NodeCredentials issueCredentials(String nodeId) throws IOException {
        CertificateAuthority.load(directory).issue(nodeId).save(directory.resolve(nodeId));
        return NodeCredentials.load(directory.resolve(nodeId));
    }

    private static boolean canConnect(NodeCredentials clientCredentials, NodeCredentials serverCredentials)
            throws IOException {
        try (var server = new NettyNodeTransport(serverCredentials, _ -> null, null, new SimpleMeterRegistry())) {
            server.registerRequestHandler(MessageType.CONTROL, (_, _) -> completedFuture(new byte[0]));
            InetSocketAddress address = server.listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
            try (var client =
                    new NettyNodeTransport(clientCredentials, _ -> address, null, new SimpleMeterRegistry())) {
                return client.request(
                                serverCredentials.getNodeId(), MessageType.CONTROL, new byte[0], Duration.ofSeconds(30))
                        .handle((_, failure) -> failure == null)
                        .join();
            }
        }
    }
}
