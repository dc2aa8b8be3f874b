package io.fairbuzz.server.auth;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.OctetKeyPair;
import com.nimbusds.jose.util.Base64URL;
import io.fairbuzz.core.codec.Sha256;
import io.fairbuzz.protocol.host.HostJson;
import io.fairbuzz.protocol.show.ShowCertificate;
import io.fairbuzz.protocol.signing.Certificate;
import io.fairbuzz.protocol.signing.PublicSigningKey;
import io.fairbuzz.protocol.signing.SignedCertificate;
import io.fairbuzz.protocol.signing.SigningKeySet;
import java.util.List;
import org.bouncycastle.crypto.params.Ed25519PrivateKeyParameters;
import org.bouncycastle.crypto.signers.Ed25519Signer;

/** Signs certificates with Ed25519 keys derived from a {@link KeyFile}, so every node gives the same bytes. Thread-safe. */
public final class CertificateSigner {
    /** Changing this changes the published keys of every cluster. */
    private static final String DERIVATION_PREFIX = "fairbuzz-signing-key-1:";

    private record Header(String alg, String typ, String kid) {}

    private final List<Ed25519PrivateKeyParameters> privateKeys;

    public CertificateSigner(KeyFile keys) {
        privateKeys = keys.listSigningSecrets().stream()
                .map(secret -> new Ed25519PrivateKeyParameters(
                        Sha256.createDigest().digest((DERIVATION_PREFIX + secret).getBytes(US_ASCII))))
                .toList();
    }

    public SigningKeySet getPublicKeys() {
        return new SigningKeySet(
                privateKeys.stream().map(CertificateSigner::derivePublicKey).toList());
    }

    public SignedCertificate signCertificate(Certificate certificate) {
        return signPayload(SignedCertificate.TYPE, certificate);
    }

    public SignedCertificate signCertificate(ShowCertificate certificate) {
        return signPayload(SignedCertificate.SHOW_TYPE, certificate);
    }

    private SignedCertificate signPayload(String type, Object certificate) {
        Header header = new Header(
                SignedCertificate.ALGORITHM,
                type,
                derivePublicKey(privateKeys.getFirst()).kid());
        String signingInput =
                Base64URL.encode(HostJson.encode(header)) + "." + Base64URL.encode(HostJson.encode(certificate));
        Ed25519Signer signer = new Ed25519Signer();
        signer.init(true, privateKeys.getFirst());
        signer.update(signingInput.getBytes(US_ASCII), 0, signingInput.length());
        return new SignedCertificate(signingInput + "." + Base64URL.encode(signer.generateSignature()));
    }

    private static PublicSigningKey derivePublicKey(Ed25519PrivateKeyParameters privateKey) {
        Base64URL x = Base64URL.encode(privateKey.generatePublicKey().getEncoded());
        try {
            return PublicSigningKey.of(
                    x.toString(),
                    new OctetKeyPair.Builder(Curve.Ed25519, x)
                            .build()
                            .computeThumbprint()
                            .toString());
        } catch (JOSEException e) {
            throw new IllegalStateException("failed to compute a signing key's thumbprint", e);
        }
    }
}
