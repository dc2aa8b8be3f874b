package io.fairbuzz.protocol.signing;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PublicKey;
import java.security.spec.X509EncodedKeySpec;
import java.util.Base64;
import java.util.Objects;
import java.util.stream.StreamSupport;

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

    /** Returns whether {@code jwk} is an Ed25519 key with an ID, and permits verification (RFC 7517, section 4). */
    static boolean isVerificationKey(JsonNode jwk) {
        return jwk.path("kty").asText().equals("OKP")
                && jwk.path("crv").asText().equals(CURVE)
                && jwk.path("x").asText().matches("[\\w-]{43}")
                && jwk.path("kid").isTextual()
                && jwk.path("use").asText("sig").equals("sig")
                && jwk.path("alg").asText(SignedCertificate.ALGORITHM).equals(SignedCertificate.ALGORITHM)
                && (!jwk.hasNonNull("key_ops")
                        || StreamSupport.stream(jwk.path("key_ops").spliterator(), false)
                                .anyMatch(operation -> operation.asText().equals("verify")));
    }

    PublicKey toPublicKey() throws GeneralSecurityException {
        byte[] keyBytes = Base64.getUrlDecoder().decode(x);
        ByteBuffer keyInfo = ByteBuffer.allocate(KEY_INFO_PREFIX.length + keyBytes.length)
                .put(KEY_INFO_PREFIX)
                .put(keyBytes);
        return KeyFactory.getInstance(CURVE).generatePublic(new X509EncodedKeySpec(keyInfo.array()));
    }
}
