package io.fairbuzz.server.transport;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.regex.Pattern;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/**
 * A cluster's private certificate authority. Any holder of one of its certificates is a trusted node.
 *
 * <p>Certificates do not expire (RFC 5280, section 4.1.2.5), so that no wall clock can partition the cluster.
 */
public final class CertificateAuthority {
    static final String CERTIFICATE_FILE = "ca.crt";
    static final String KEY_FILE = "ca.key";
    private static final String SIGNATURE_ALGORITHM = "SHA256withECDSA";
    private static final Pattern NODE_ID = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,62}");
    private static final Instant NO_EXPIRY = Instant.parse("9999-12-31T23:59:59Z");

    private final X509Certificate certificate;
    private final PrivateKey privateKey;

    /** The content of {@code ca.crt}: {@link #certificate} and, during an {@link AuthorityRotation}, one more. */
    private final List<X509Certificate> trustedCertificates;

    private CertificateAuthority(
            X509Certificate certificate, PrivateKey privateKey, List<X509Certificate> trustedCertificates) {
        this.trustedCertificates = trustedCertificates;
        this.certificate = certificate;
        this.privateKey = privateKey;
    }

    public static CertificateAuthority generate() {
        KeyPair keys = generateKeyPair();
        X500Principal name = new X500Principal("O=Fairbuzz cluster CA");
        X509Certificate certificate = signCertificate(name, keys.getPublic(), name, keys.getPrivate());
        return new CertificateAuthority(certificate, keys.getPrivate(), List.of(certificate));
    }

    /** Reads {@code ca.crt} and {@code ca.key} from {@code directory}. */
    public static CertificateAuthority load(Path directory) throws IOException {
        return load(directory.resolve(CERTIFICATE_FILE), directory.resolve(KEY_FILE));
    }

    static CertificateAuthority load(Path certificateFile, Path keyFile) throws IOException {
        List<X509Certificate> certificates = PemFiles.readCertificates(certificateFile);
        PrivateKey privateKey = PemFiles.readPrivateKey(keyFile);
        X509Certificate certificate = certificates.stream()
                .filter(candidate -> isKeyPair(candidate.getPublicKey(), privateKey))
                .findFirst()
                .orElseThrow(
                        () -> new IOException(keyFile + " is not the EC key of any certificate in " + certificateFile));
        return new CertificateAuthority(certificate, privateKey, certificates);
    }

    X509Certificate getCertificate() {
        return certificate;
    }

    List<X509Certificate> getTrustedCertificates() {
        return trustedCertificates;
    }

    /** Returns the text that a node logs when it starts with credentials from this authority. */
    public String describeTrust() {
        return NodeCredentials.describeTrust(certificate, trustedCertificates);
    }

    public void save(Path directory) throws IOException {
        savePrivateKey(directory.resolve(KEY_FILE));
        PemFiles.writeCertificates(directory.resolve(CERTIFICATE_FILE), trustedCertificates);
    }

    void savePrivateKey(Path file) throws IOException {
        PemFiles.writePrivateKey(file, privateKey);
    }

    /** Generates a key and a certificate whose common name is {@code nodeId}. */
    public NodeCredentials issue(String nodeId) {
        if (!NODE_ID.matcher(nodeId).matches()) {
            throw new IllegalArgumentException("nodeId=" + nodeId + " does not match " + NODE_ID);
        }
        KeyPair keys = generateKeyPair();
        X509Certificate nodeCertificate = signCertificate(
                new X500Principal("CN=" + nodeId), keys.getPublic(), certificate.getSubjectX500Principal(), privateKey);
        return new NodeCredentials(trustedCertificates, nodeCertificate, keys.getPrivate());
    }

    private static boolean isKeyPair(PublicKey publicKey, PrivateKey privateKey) {
        try {
            Signature signature = Signature.getInstance(SIGNATURE_ALGORITHM);
            signature.initSign(privateKey);
            byte[] signatureBytes = signature.sign();
            signature.initVerify(publicKey);
            return signature.verify(signatureBytes);
        } catch (GeneralSecurityException e) {
            return false;
        }
    }

    private static KeyPair generateKeyPair() {
        try {
            KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
            generator.initialize(new ECGenParameterSpec("secp256r1"));
            return generator.generateKeyPair();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot generate a P-256 key", e);
        }
    }

    private static X509Certificate signCertificate(
            X500Principal subject, PublicKey subjectKey, X500Principal issuer, PrivateKey issuerKey) {
        boolean isAuthority = subject.equals(issuer);
        KeyUsage keyUsage = new KeyUsage(isAuthority ? KeyUsage.keyCertSign : KeyUsage.digitalSignature);
        BigInteger serialNumber = new BigInteger(127, new SecureRandom());
        try {
            X509CertificateHolder holder = new JcaX509v3CertificateBuilder(
                            issuer, serialNumber, Date.from(Instant.EPOCH), Date.from(NO_EXPIRY), subject, subjectKey)
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(isAuthority))
                    .addExtension(Extension.keyUsage, true, keyUsage)
                    .build(new JcaContentSignerBuilder(SIGNATURE_ALGORITHM).build(issuerKey));
            return new JcaX509CertificateConverter().getCertificate(holder);
        } catch (IOException | OperatorCreationException | GeneralSecurityException e) {
            throw new IllegalStateException("cannot sign a certificate for subject=" + subject, e);
        }
    }
}
