package io.fairbuzz.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PemFilesTest {
    @Test
    void readsADerCertificate(@TempDir Path directory) throws Exception {
        CertificateAuthority.generate().save(directory);
        X509Certificate expected =
                PemFiles.readCertificates(directory.resolve("ca.crt")).getFirst();

        assertThat(PemFiles.readCertificates(Files.write(directory.resolve("ca.der"), expected.getEncoded())))
                .containsExactly(expected);
    }
}
