package io.fairbuzz.server.auth;

import io.fairbuzz.server.transport.PemFiles;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;

/** Builds the TLS context of the client port from PEM files. */
final class ClientTls {
    private ClientTls() {}

    static SslContext loadContext(Path certificateFile, Path privateKeyFile) throws IOException {
        try (InputStream input = Files.newInputStream(certificateFile)) {
            X509Certificate[] chain = CertificateFactory.getInstance("X.509").generateCertificates(input).stream()
                    .map(X509Certificate.class::cast)
                    .toArray(X509Certificate[]::new);
            PrivateKey privateKey = PemFiles.readPrivateKey(privateKeyFile);
            // A renewal replaces the two files one after the other, and Netty accepts a mismatched pair.
            if (chain.length == 0 || !isKeyPair(chain[0].getPublicKey(), privateKey)) {
                throw new InvalidKeyException("the private key does not match the first certificate");
            }
            return SslContextBuilder.forServer(privateKey, chain)
                    .protocols("TLSv1.3", "TLSv1.2")
                    .build();
        } catch (GeneralSecurityException | IOException e) {
            throw new IOException(
                    "client.tls.certificate_file=" + certificateFile + ", client.tls.private_key_file=" + privateKeyFile
                            + ": " + e.getMessage(),
                    e);
        }
    }

    private static boolean isKeyPair(PublicKey publicKey, PrivateKey privateKey) throws GeneralSecurityException {
        Signature signature =
                Signature.getInstance(privateKey.getAlgorithm().equals("RSA") ? "SHA256withRSA" : "SHA256withECDSA");
        signature.initSign(privateKey);
        byte[] signatureBytes = signature.sign();
        signature.initVerify(publicKey);
        return signature.verify(signatureBytes);
    }
}
