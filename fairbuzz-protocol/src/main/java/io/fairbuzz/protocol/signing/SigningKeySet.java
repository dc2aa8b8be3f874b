package io.fairbuzz.protocol.signing;

import java.util.List;

/** The response of {@code GET /.well-known/jwks.json}: a JWK Set (RFC 7517). The first key signs. */
public record SigningKeySet(List<PublicSigningKey> keys) {
    public static final String PATH = "/.well-known/jwks.json";

    public SigningKeySet {
        keys = List.copyOf(keys);
    }
}
