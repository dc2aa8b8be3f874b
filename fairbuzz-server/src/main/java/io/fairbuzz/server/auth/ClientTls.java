package io.fairbuzz.server.auth;

import io.fairbuzz.server.transport.PemFiles;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The TLS context of the client port, with the period in which every certificate of its chain is valid. */
record ClientTls(SslContext context, Instant notBefore, Instant notAfter) {
    private static final Duration MAX_WARNING_PERIOD = Duration.ofDays(14);

    /** Automatic renewal usually happens with a third of the lifetime left, so the warning starts at a fifth. */
    boolean needsRenewal(Instant now) {
        Duration remaining = Duration.between(now, notAfter);
        return !isValid(now)
                || (remaining.compareTo(MAX_WARNING_PERIOD) < 0
                        && remaining.compareTo(
                                        Duration.between(notBefore, notAfter).dividedBy(5))
                                < 0);
    }

    /** Returns null while the chain needs no renewal. */
    @Nullable
    String findProblem(Instant now) {
        if (now.isAfter(notAfter)) {
            return "Renew client.tls.certificate_file: it has expired, so clients refuse this node; "
                    + describeValidity() + ".";
        }
        if (now.isBefore(notBefore)) {
            return "Check the clock and client.tls.certificate_file: it is not valid yet; " + describeValidity() + ".";
        }
        return needsRenewal(now)
                ? "Renew client.tls.certificate_file: it expires soon; " + describeValidity() + "."
                : null;
    }

    private String describeValidity() {
        return "the certificate chain is valid only from " + notBefore + " until " + notAfter;
    }

    boolean isValid(Instant now) {
        return !now.isBefore(notBefore) && !now.isAfter(notAfter);
    }

    /**
     * Refuses a chain outside its validity period while {@code previous} is valid. A starting node accepts it, because
     * its replicas are needed even if no client can connect.
     */
    static ClientTls loadFiles(Path certificateFile, Path privateKeyFile, @Nullable ClientTls previous)
            throws IOException {
        try {
            X509Certificate[] chain = PemFiles.readCertificates(certificateFile).toArray(X509Certificate[]::new);
            PrivateKey privateKey = PemFiles.readPrivateKey(privateKeyFile);
            // A renewal replaces the two files one after the other, and Netty accepts a mismatched pair.
            if (!isKeyPair(chain[0].getPublicKey(), privateKey)) {
                throw new InvalidKeyException("the private key does not match the first certificate");
            }
            ClientTls loaded = new ClientTls(
                    SslContextBuilder.forServer(privateKey, chain)
                            .protocols("TLSv1.3", "TLSv1.2")
                            .build(),
                    Stream.of(chain)
                            .map(certificate -> certificate.getNotBefore().toInstant())
                            .max(Instant::compareTo)
                            .orElseThrow(),
                    Stream.of(chain)
                            .map(certificate -> certificate.getNotAfter().toInstant())
                            .min(Instant::compareTo)
                            .orElseThrow());
            Instant now = Instant.now();
            if (previous != null && previous.isValid(now) && !loaded.isValid(now)) {
                throw new CertificateException(loaded.describeValidity());
            }
            return loaded;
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
