package io.fairbuzz.protocol.signing;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.databind.JsonNode;
import io.fairbuzz.protocol.host.HostJson;
import io.fairbuzz.protocol.show.ShowCertificate;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.Signature;
import java.security.SignatureException;
import java.util.Base64;
import java.util.regex.Pattern;

/** The response of {@code GET .../certificate}: a {@link Certificate} as a compact JWS (RFC 7515). */
public record SignedCertificate(String certificate) {
    public static final String ALGORITHM = "EdDSA";
    public static final String TYPE = "fairbuzz-certificate";
    public static final String SHOW_TYPE = "fairbuzz-show-certificate";

    /** Base64url without padding. The last character of a 64-byte signature has four unused bits, which must be zero. */
    private static final Pattern COMPACT_JWS = Pattern.compile("[\\w-]++\\.[\\w-]++\\.[\\w-]{85}[AQgw]");

    /** Returns the content if a key of {@code trustedKeys} has signed it. Uses no network. */
    public Certificate verify(SigningKeySet trustedKeys) throws SignatureException {
        return verify(trustedKeys, TYPE, Certificate.class);
    }

    /** Like {@link #verify}, for the certificate of a show's question. */
    public ShowCertificate verifyShow(SigningKeySet trustedKeys) throws SignatureException {
        return verify(trustedKeys, SHOW_TYPE, ShowCertificate.class);
    }

    /** Returns whether the header claims a show's certificate. It checks no signature. */
    public boolean hasShowType() {
        try {
            return hasType(
                    HostJson.MAPPER.readTree(
                            Base64.getUrlDecoder().decode(certificate.strip().split("\\.", 2)[0])),
                    SHOW_TYPE);
        } catch (IOException | IllegalArgumentException e) {
            return false;
        }
    }

    /** {@code typ} is a media type (RFC 7515, section 4.1.9). */
    private static boolean hasType(JsonNode header, String type) {
        return header.path("typ").asText().matches("(?i)(application/)?" + type);
    }

    private <T> T verify(SigningKeySet trustedKeys, String type, Class<T> payloadClass) throws SignatureException {
        String jws = certificate.strip();
        if (!COMPACT_JWS.matcher(jws).matches()) {
            throw new SignatureException("the certificate is not a compact JWS with an Ed25519 signature");
        }
        String[] parts = jws.split("\\.", 3);
        Base64.Decoder base64 = Base64.getUrlDecoder();
        try {
            PublicSigningKey key = selectKey(HostJson.MAPPER.readTree(base64.decode(parts[0])), type, trustedKeys);
            Signature signature = Signature.getInstance(PublicSigningKey.CURVE);
            signature.initVerify(key.toPublicKey());
            signature.update((parts[0] + "." + parts[1]).getBytes(US_ASCII));
            if (!signature.verify(base64.decode(parts[2]))) {
                throw new SignatureException("the signature is invalid for kid=" + key.kid());
            }
            return HostJson.MAPPER.readValue(base64.decode(parts[1]), payloadClass);
        } catch (SignatureException e) {
            throw e;
        } catch (GeneralSecurityException | IOException | IllegalArgumentException e) {
            throw new SignatureException("cannot verify the certificate: " + e.getMessage(), e);
        }
    }

    private static PublicSigningKey selectKey(JsonNode header, String type, SigningKeySet trustedKeys)
            throws SignatureException {
        if (!header.path("alg").asText().equals(ALGORITHM) || !hasType(header, type)) {
            throw new SignatureException("the header must have alg=" + ALGORITHM + " and typ=" + type);
        }
        if (header.has("crit")) {
            throw new SignatureException("the header requires unsupported extensions: crit=" + header.get("crit"));
        }
        String keyId = header.path("kid").asText();
        return trustedKeys.keys().stream()
                .filter(key -> key.kid().equals(keyId))
                .findFirst()
                .orElseThrow(() -> new SignatureException("no trusted key has kid=" + keyId));
    }
}
