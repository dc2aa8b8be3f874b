package io.fairbuzz.protocol.signing;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PublicKey;
import java.security.spec.X509EncodedKeySpec;
import java.util.Base64;
import java.util.Objects;

/** An Ed25519 public key as a JWK (RFC 8037). {@code kid} is its RFC 7638 thumbprint. */
public record PublicSigningKey(String kty, String crv, String x, String kid, String alg, String use) {
    static final String CURVE = "Ed25519";

    /** The DER encoding of a SubjectPublicKeyInfo (RFC 8410) up to the 32 bytes of the key. */
    private static final byte[] KEY_INFO_PREFIX = Base64.getDecoder().decode("MCowBQYDK2VwAyEA");

    public PublicSigningKey {
        Objects.requireNonNull(x, "x");
        Objects.requireNonNull(kid, "kid");
    }

    public static PublicSigningKey of(String x, String kid) {
        return new PublicSigningKey("OKP", CURVE, x, kid, SignedCertificate.ALGORITHM, "sig");
    }

    PublicKey toPublicKey() throws GeneralSecurityException {
        byte[] keyBytes = Base64.getUrlDecoder().decode(x);
        ByteBuffer keyInfo = ByteBuffer.allocate(KEY_INFO_PREFIX.length + keyBytes.length)
                .put(KEY_INFO_PREFIX)
                .put(keyBytes);
        return KeyFactory.getInstance(CURVE).generatePublic(new X509EncodedKeySpec(keyInfo.array()));
    }
}
