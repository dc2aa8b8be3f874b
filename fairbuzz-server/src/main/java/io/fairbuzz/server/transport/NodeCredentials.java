package io.fairbuzz.server.transport;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.HexFormat;
import java.util.List;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;
import javax.net.ssl.SSLException;

/** A node's private key and certificate, and the certificates of the authorities that it trusts. */
public final class NodeCredentials {
    private static final String CERTIFICATE_FILE = "node.crt";
    private static final String KEY_FILE = "node.key";
    private static final int FINGERPRINT_BYTES = 8;

    private final List<X509Certificate> trustedCertificates;
    private final X509Certificate issuerCertificate;
    private final X509Certificate certificate;
    private final PrivateKey privateKey;

    NodeCredentials(List<X509Certificate> trustedCertificates, X509Certificate certificate, PrivateKey privateKey) {
        this.trustedCertificates = trustedCertificates;
        this.issuerCertificate = trustedCertificates.stream()
                .filter(candidate -> isSignedBy(certificate, candidate))
                .findFirst()
                .orElseThrow(
                        () -> new IllegalArgumentException("the certificate of " + certificate.getSubjectX500Principal()
                                + " was not signed by any authority in " + CertificateAuthority.CERTIFICATE_FILE));
        this.certificate = certificate;
        this.privateKey = privateKey;
    }

    /** Reads {@code ca.crt}, {@code node.crt} and {@code node.key} from {@code directory}. */
    public static NodeCredentials load(Path directory) throws IOException {
        return new NodeCredentials(
                PemFiles.readCertificates(directory.resolve(CertificateAuthority.CERTIFICATE_FILE)),
                PemFiles.readCertificates(directory.resolve(CERTIFICATE_FILE)).getFirst(),
                PemFiles.readPrivateKey(directory.resolve(KEY_FILE)));
    }

    public void save(Path directory) throws IOException {
        PemFiles.writeCertificates(directory.resolve(CertificateAuthority.CERTIFICATE_FILE), trustedCertificates);
        PemFiles.writePrivateKey(directory.resolve(KEY_FILE), privateKey);
        PemFiles.writeCertificates(directory.resolve(CERTIFICATE_FILE), List.of(certificate));
    }

    public String getNodeId() {
        return parseNodeId(certificate.getSubjectX500Principal().getName());
    }

    /** Names the issuer and the trusted authorities by a prefix of their SHA-256 fingerprints. */
    public String describeTrust() {
        return describeTrust(issuerCertificate, trustedCertificates);
    }

    static String describeTrust(X509Certificate issuerCertificate, List<X509Certificate> trustedCertificates) {
        return "Peer authorities: issuer=" + computeFingerprint(issuerCertificate) + " trusted="
                + trustedCertificates.stream()
                        .map(NodeCredentials::computeFingerprint)
                        .toList();
    }

    private static String computeFingerprint(X509Certificate certificate) {
        try {
            byte[] digest = MessageDigest.getInstance("SHA-256").digest(certificate.getEncoded());
            return HexFormat.of().formatHex(digest, 0, FINGERPRINT_BYTES);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(
                    "cannot hash the certificate of " + certificate.getSubjectX500Principal(), e);
        }
    }

    private static boolean isSignedBy(X509Certificate certificate, X509Certificate authorityCertificate) {
        try {
            certificate.verify(authorityCertificate.getPublicKey());
            return true;
        } catch (GeneralSecurityException e) {
            return false;
        }
    }

    /** Returns the common name in a certificate's {@code subjectName}. */
    static String parseNodeId(String subjectName) {
        try {
            for (Rdn attribute : new LdapName(subjectName).getRdns()) {
                if (attribute.getType().equals("CN")) {
                    return attribute.getValue().toString();
                }
            }
            throw new IllegalArgumentException("certificate subject=" + subjectName + " has no common name");
        } catch (InvalidNameException e) {
            throw new IllegalArgumentException("certificate subject=" + subjectName + " is malformed", e);
        }
    }

    SslContext createServerContext() {
        return buildContext(SslContextBuilder.forServer(privateKey, certificate).clientAuth(ClientAuth.REQUIRE));
    }

    /** The client checks the server's node ID instead of a host name. */
    SslContext createClientContext() {
        return buildContext(SslContextBuilder.forClient()
                .keyManager(privateKey, certificate)
                .endpointIdentificationAlgorithm(null));
    }

    private SslContext buildContext(SslContextBuilder builder) {
        try {
            return builder.trustManager(trustedCertificates)
                    // The key store stays in memory. The default type would derive a key from its empty password.
                    .keyStoreType("JKS")
                    .protocols("TLSv1.3")
                    .build();
        } catch (SSLException e) {
            throw new IllegalArgumentException("invalid TLS credentials for nodeId=" + getNodeId(), e);
        }
    }
}
