package io.fairbuzz.server.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.fairbuzz.protocol.files.DurableFiles;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x9.X9ObjectIdentifiers;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;

/** Reads and writes certificates and PKCS #8 private keys as PEM files that only their owner can read. */
public final class PemFiles {
    private PemFiles() {}

    static X509Certificate readCertificate(Path file) throws IOException {
        try (InputStream input = Files.newInputStream(file)) {
            return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(input);
        } catch (CertificateException e) {
            throw new IOException(file + " is not a PEM certificate: " + e.getMessage(), e);
        }
    }

    /** Also accepts the RSA and EC formats of OpenSSL, which certificate tools write. */
    public static PrivateKey readPrivateKey(Path file) throws IOException {
        JcaPEMKeyConverter converter =
                new JcaPEMKeyConverter().setAlgorithmMapping(X9ObjectIdentifiers.id_ecPublicKey, "EC");
        try (PEMParser parser = new PEMParser(Files.newBufferedReader(file))) {
            for (Object section = parser.readObject(); section != null; section = parser.readObject()) {
                if (section instanceof PrivateKeyInfo keyInfo) {
                    return converter.getPrivateKey(keyInfo);
                }
                if (section instanceof PEMKeyPair keyPair) {
                    return converter.getPrivateKey(keyPair.getPrivateKeyInfo());
                }
            }
        }
        throw new IOException(file + " is not an unencrypted PEM private key");
    }

    static void writeCertificate(Path file, X509Certificate certificate) throws IOException {
        writeObject(file, certificate);
    }

    static void writePrivateKey(Path file, PrivateKey key) throws IOException {
        writeObject(file, new JcaPKCS8Generator(key, null));
    }

    private static void writeObject(Path file, Object object) throws IOException {
        StringWriter text = new StringWriter();
        try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
            writer.writeObject(object);
        }
        Files.createDirectories(file.toAbsolutePath().getParent());
        DurableFiles.replaceFile(file, text.toString().getBytes(US_ASCII));
    }
}
