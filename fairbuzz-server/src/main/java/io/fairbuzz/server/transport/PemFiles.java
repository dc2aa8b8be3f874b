package io.fairbuzz.server.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.fairbuzz.protocol.files.DurableFiles;
import io.fairbuzz.server.storage.AsciiText;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PrivateKey;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import java.util.regex.Pattern;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x9.X9ObjectIdentifiers;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;

/** Reads and writes certificates and PKCS #8 private keys as PEM files that only their owner can read. */
public final class PemFiles {
    /** Also matches a first line that the end of the file cuts short. */
    private static final Pattern BLOCK_START = Pattern.compile("(?m)^-----BEGIN CERTIFICATE|^-[-A-Z ]{0,20}\\z");

    private PemFiles() {}

    /** Returns at least one certificate, in PEM or DER. Refuses a file with an incomplete block, which the JDK skips silently. */
    public static List<X509Certificate> readCertificates(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        String content = AsciiText.decodeText(ByteBuffer.wrap(bytes));
        // A DER certificate is a SEQUENCE whose length takes two bytes.
        boolean isDer = bytes.length > 1 && bytes[0] == 0x30 && bytes[1] == (byte) 0x82;
        try {
            Collection<? extends Certificate> certificates = CertificateFactory.getInstance("X.509")
                    .generateCertificates(new ByteArrayInputStream(isDer ? bytes : content.getBytes(US_ASCII)));
            if (certificates.isEmpty()) {
                throw new CertificateException("the file is empty");
            }
            if (BLOCK_START.matcher(content).results().count() > certificates.size()) {
                throw new CertificateException("block " + (certificates.size() + 1) + " is truncated or damaged");
            }
            return certificates.stream()
                    .map(X509Certificate.class::cast)
                    .distinct()
                    .toList();
        } catch (CertificateException e) {
            throw new IOException(file + " is not a PEM certificate: " + e.getMessage(), e);
        }
    }

    /** Also accepts the RSA and EC formats of OpenSSL, which certificate tools write. */
    public static PrivateKey readPrivateKey(Path file) throws IOException {
        JcaPEMKeyConverter converter =
                new JcaPEMKeyConverter().setAlgorithmMapping(X9ObjectIdentifiers.id_ecPublicKey, "EC");
        try (PEMParser parser = new PEMParser(new StringReader(readText(file)))) {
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

    static void writeCertificates(Path file, List<X509Certificate> certificates) throws IOException {
        writeObjects(file, certificates);
    }

    static void writePrivateKey(Path file, PrivateKey key) throws IOException {
        writeObjects(file, List.of(new JcaPKCS8Generator(key, null)));
    }

    private static String readText(Path file) throws IOException {
        return AsciiText.decodeText(ByteBuffer.wrap(Files.readAllBytes(file)));
    }

    private static void writeObjects(Path file, List<?> objects) throws IOException {
        StringWriter text = new StringWriter();
        try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
            for (Object object : objects) {
                writer.writeObject(object);
            }
        }
        Files.createDirectories(file.toAbsolutePath().getParent());
        DurableFiles.updateFile(file, text.toString().getBytes(US_ASCII));
    }
}
