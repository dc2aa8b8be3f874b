package io.fairbuzz.server.transport;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Replaces the {@link CertificateAuthority} in {@code directory} in three steps. Nodes that are at most one step apart
 * accept each other's certificates. An interrupted step can be repeated.
 */
public record AuthorityRotation(Path directory) {
    private static final String NEXT_KEY_FILE = "ca-next.key";

    /** Step 1: generates an authority that is trusted, and issues nothing yet. */
    public void addNewAuthority() throws IOException {
        CertificateAuthority current = CertificateAuthority.load(directory);
        if (current.getTrustedCertificates().size() > 1) {
            throw new IllegalArgumentException(
                    getCertificateFile() + " already holds a second authority; the next step is "
                            + (Files.exists(getNextKeyFile()) ? "activate" : "retire"));
        }
        CertificateAuthority next = CertificateAuthority.generate();
        next.savePrivateKey(getNextKeyFile());
        PemFiles.writeCertificates(getCertificateFile(), List.of(current.getCertificate(), next.getCertificate()));
    }

    /** Step 2: makes the new authority the issuer. Both stay trusted. */
    public void activateNewAuthority() throws IOException {
        if (!Files.exists(getNextKeyFile())) {
            throw new IllegalArgumentException(
                    getNextKeyFile() + " does not exist; the step activate must directly follow add");
        }
        CertificateAuthority.load(getCertificateFile(), getNextKeyFile()).save(directory);
        Files.delete(getNextKeyFile());
    }

    /** Step 3: stops trusting every authority but the issuer. */
    public void retireOldAuthority() throws IOException {
        if (Files.exists(getNextKeyFile())) {
            throw new IllegalArgumentException(
                    getNextKeyFile() + " is not in use yet; the step retire must follow activate");
        }
        CertificateAuthority issuer = CertificateAuthority.load(directory);
        if (issuer.getTrustedCertificates().size() == 1) {
            throw new IllegalArgumentException(getCertificateFile()
                    + " holds only one authority, so there is none to retire; to replace it, start with the step add");
        }
        if (!issuer.getCertificate().equals(issuer.getTrustedCertificates().getLast())) {
            throw new IllegalArgumentException(directory.resolve(CertificateAuthority.KEY_FILE)
                    + " is the key of the old authority; run activate and retire in the directory in which add ran");
        }
        PemFiles.writeCertificates(getCertificateFile(), List.of(issuer.getCertificate()));
    }

    private Path getCertificateFile() {
        return directory.resolve(CertificateAuthority.CERTIFICATE_FILE);
    }

    private Path getNextKeyFile() {
        return directory.resolve(NEXT_KEY_FILE);
    }
}
