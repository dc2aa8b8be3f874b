package io.fairbuzz.server.transport;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;
import javax.net.ssl.SSLException;

/** A node's private key and certificate, and the certificate of the only authority that it trusts. */
public final class NodeCredentials {
    private static final String CERTIFICATE_FILE = "node.crt";
    private static final String KEY_FILE = "node.key";

    private final X509Certificate authorityCertificate;
    private final X509Certificate certificate;
    private final PrivateKey privateKey;

    NodeCredentials(X509Certificate authorityCertificate, X509Certificate certificate, PrivateKey privateKey) {
        try {
            certificate.verify(authorityCertificate.getPublicKey());
        } catch (GeneralSecurityException e) {
            throw new IllegalArgumentException(
                    "the certificate of " + certificate.getSubjectX500Principal() + " was not signed by the key of "
                            + CertificateAuthority.CERTIFICATE_FILE,
                    e);
        }
        this.authorityCertificate = authorityCertificate;
        this.certificate = certificate;
        this.privateKey = privateKey;
    }

    /** Reads {@code ca.crt}, {@code node.crt} and {@code node.key} from {@code directory}. */
    public static NodeCredentials load(Path directory) throws IOException {
        return new NodeCredentials(
                PemFiles.readCertificate(directory.resolve(CertificateAuthority.CERTIFICATE_FILE)),
                PemFiles.readCertificate(directory.resolve(CERTIFICATE_FILE)),
                PemFiles.readPrivateKey(directory.resolve(KEY_FILE)));
    }

    public void save(Path directory) throws IOException {
        PemFiles.writeCertificate(directory.resolve(CertificateAuthority.CERTIFICATE_FILE), authorityCertificate);
        PemFiles.writePrivateKey(directory.resolve(KEY_FILE), privateKey);
        PemFiles.writeCertificate(directory.resolve(CERTIFICATE_FILE), certificate);
    }

    public String getNodeId() {
        return parseNodeId(certificate.getSubjectX500Principal().getName());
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
            return builder.trustManager(authorityCertificate)
                    // The key store stays in memory. The default type would derive a key from its empty password.
                    .keyStoreType("JKS")
                    .protocols("TLSv1.3")
                    .build();
        } catch (SSLException e) {
            throw new IllegalArgumentException("invalid TLS credentials for nodeId=" + getNodeId(), e);
        }
    }
}
