package io.fairbuzz.server.auth;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.handler.ssl.SslContext;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.math.BigInteger;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClientTlsTest {
    @TempDir
    private Path directory;

    private Path keysFile;

    @BeforeEach
    void writeKeys() throws IOException {
        keysFile = directory.resolve("keys.json");
        KeyFile.generate().write(keysFile);
    }

    @Test
    void refusesPlaintextBeyondLoopbackWithoutAProxy() throws IOException {
        InetAddress wildcard = InetAddress.ofLiteral("0.0.0.0");
        assertThatThrownBy(() -> ClientSecurity.start(new ClientSecurityConfig(keysFile, null, null, false), wildcard))
                .hasMessageContainingAll("plaintext on 0.0.0.0", "client.behind_tls_proxy");
        ClientSecurity.start(new ClientSecurityConfig(keysFile, null, null, true), wildcard)
                .close();
    }

    @ParameterizedTest
    @CsvSource({"EC,256,SHA256withECDSA", "RSA,2048,SHA256withRSA"})
    void reloadsACertificateOnlyWithItsPrivateKey(String algorithm, int keyBits, String signatureAlgorithm)
            throws Exception {
        KeyPairGenerator generator = KeyPairGenerator.getInstance(algorithm);
        generator.initialize(keyBits);
        KeyPair oldPair = generator.generateKeyPair();
        KeyPair newPair = generator.generateKeyPair();
        try (ClientSecurity tls = ClientSecurity.start(
                new ClientSecurityConfig(
                        keysFile, writeCertificate(oldPair, signatureAlgorithm), writePrivateKey(oldPair), false),
                InetAddress.getLoopbackAddress())) {
            SslContext oldContext = tls.getTlsContextSupplier().get();
            writeCertificate(newPair, signatureAlgorithm);
            tls.reloadFiles();
            assertThat(tls.getTlsContextSupplier().get()).isSameAs(oldContext);
            writePrivateKey(newPair);
            tls.reloadFiles();
            assertThat(tls.getTlsContextSupplier().get()).isNotSameAs(oldContext);
            assertThat(tls.hasReloadFailure()).isFalse();
        }
    }

    @ParameterizedTest
    @CsvSource({"-90, -1, false, 1", "1, 90, false, 1", "-80, 10, true, 1", "-70, 20, true, 0", "-4, 2, true, 0"})
    void checksTheValidityPeriodOfAReloadedCertificate(
            int startDay, int endDay, boolean expectedReload, int expectedProblemCount) throws Exception {
        KeyPair pair = KeyPairGenerator.getInstance("EC").generateKeyPair();
        try (ClientSecurity tls = ClientSecurity.start(
                new ClientSecurityConfig(
                        keysFile, writeCertificate(pair, "SHA256withECDSA"), writePrivateKey(pair), false),
                InetAddress.getLoopbackAddress())) {
            SslContext oldContext = tls.getTlsContextSupplier().get();
            writeCertificate(pair, "SHA256withECDSA", startDay, endDay);
            tls.reloadFiles();
            assertThat(tls.getTlsContextSupplier().get() != oldContext).isEqualTo(expectedReload);
            assertThat(tls.createReport().problems())
                    .hasSize(expectedProblemCount)
                    .allMatch(problem -> problem.contains("valid only from"));
            PrometheusMeterRegistry meters = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
            tls.registerMeters(meters);
            assertThat(meters.scrape())
                    .contains(
                            "fairbuzz_tls_certificate_expiry_seconds ",
                            "fairbuzz_tls_certificate_renewal_due " + (expectedReload ? expectedProblemCount : 0)
                                    + ".0");
        }
    }

    @ParameterizedTest
    @CsvSource({"-90, -1, ERROR, has expired", "1, 90, ERROR, is not valid yet", "-80, 10, WARN, expires soon"})
    void startsWithAnInvalidCertificateAndReportsTheCauseUntilItIsReplaced(
            int startDay, int endDay, String expectedLevel, String expectedCause) throws Exception {
        KeyPair pair = KeyPairGenerator.getInstance("EC").generateKeyPair();
        ClientSecurityConfig config = new ClientSecurityConfig(
                keysFile, writeCertificate(pair, "SHA256withECDSA", startDay, endDay), writePrivateKey(pair), false);
        ByteArrayOutputStream log = new ByteArrayOutputStream();
        PrintStream standardError = System.err;
        System.setErr(new PrintStream(log, true, UTF_8));
        try (ClientSecurity tls = ClientSecurity.start(config, InetAddress.getLoopbackAddress())) {
            assertThat(tls.createReport().problems()).singleElement().asString().contains(expectedCause);
            tls.reloadFiles();
            assertThat(log.toString(UTF_8).lines().filter(line -> line.contains("client.tls.certificate_file")))
                    .singleElement()
                    .asString()
                    .contains(expectedLevel, expectedCause, "valid only from");

            writeCertificate(pair, "SHA256withECDSA");
            tls.reloadFiles();
            assertThat(tls.createReport().problems()).isEmpty();
        } finally {
            System.setErr(standardError);
        }
    }

    @Test
    void keepsItsChainIfTheFileEndsInsideALaterCertificate() throws Exception {
        KeyPair pair = KeyPairGenerator.getInstance("EC").generateKeyPair();
        Path file = writeCertificate(pair, "SHA256withECDSA");
        String block = Files.readString(file);
        try (ClientSecurity tls = ClientSecurity.start(
                new ClientSecurityConfig(keysFile, file, writePrivateKey(pair), false),
                InetAddress.getLoopbackAddress())) {
            SslContext context = tls.getTlsContextSupplier().get();
            for (int length : List.of(1, 8, 20, block.length() / 2)) {
                Files.writeString(file, block + block.substring(0, length));
                tls.reloadFiles();
                assertThat(tls.hasReloadFailure()).as("length=%d", length).isTrue();
                assertThat(tls.getTlsContextSupplier().get()).isSameAs(context);
            }
            Files.writeString(file, ("subject=leaf\n---\n" + block + "\n" + block + "---\n").replace("\n", "\r\n"));
            tls.reloadFiles();
            assertThat(tls.hasReloadFailure()).isFalse();
        }
    }

    private Path writeCertificate(KeyPair pair, String signatureAlgorithm) throws Exception {
        return writeCertificate(pair, signatureAlgorithm, -1, 90);
    }

    private Path writeCertificate(KeyPair pair, String signatureAlgorithm, int startDay, int endDay) throws Exception {
        X500Name name = new X500Name("CN=localhost");
        return writePem(
                "certificate.pem",
                new JcaX509v3CertificateBuilder(
                                name,
                                BigInteger.ONE,
                                Date.from(Instant.now().plus(Duration.ofDays(startDay))),
                                Date.from(Instant.now().plus(Duration.ofDays(endDay))),
                                name,
                                pair.getPublic())
                        .build(new JcaContentSignerBuilder(signatureAlgorithm).build(pair.getPrivate())));
    }

    private Path writePrivateKey(KeyPair pair) throws IOException {
        return writePem("key.pem", new JcaPKCS8Generator(pair.getPrivate(), null));
    }

    private Path writePem(String fileName, Object content) throws IOException {
        Path file = directory.resolve(fileName);
        try (JcaPEMWriter writer = new JcaPEMWriter(Files.newBufferedWriter(file))) {
            writer.writeObject(content);
        }
        return file;
    }
}
