package io.fairbuzz.protocol.signing;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.stream.StreamSupport;

/** The response of {@code GET /.well-known/jwks.json}: a JWK Set (RFC 7517). The first key signs. */
public record SigningKeySet(List<PublicSigningKey> keys) {
    public static final String PATH = "/.well-known/jwks.json";

    public SigningKeySet {
        keys = List.copyOf(keys);
    }

    /** Ignores every key that cannot verify a certificate (RFC 7517, section 5). */
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static SigningKeySet fromJson(JsonNode document) {
        if (!document.path("keys").isArray()) {
            throw new IllegalArgumentException("the field keys must be an array");
        }
        return new SigningKeySet(StreamSupport.stream(document.path("keys").spliterator(), false)
                .filter(PublicSigningKey::isVerificationKey)
                .map(jwk -> PublicSigningKey.of(
                        jwk.path("x").asText(), jwk.path("kid").asText()))
                .toList());
    }
}
