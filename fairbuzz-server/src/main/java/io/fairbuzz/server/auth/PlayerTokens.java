package io.fairbuzz.server.auth;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.crypto.MACVerifier;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import io.fairbuzz.protocol.host.HostLimits;
import java.text.ParseException;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Player tokens: HS256 JWTs with the claims {@code sub} (player ID), {@code room_id} and {@code exp}. */
final class PlayerTokens {
    private static final String ROOM_CLAIM = "room_id";
    private static final JWSHeader HEADER =
            new JWSHeader.Builder(JWSAlgorithm.HS256).type(JOSEObjectType.JWT).build();

    private PlayerTokens() {}

    static String issueToken(PlayerIdentity identity, Instant expiry, String key) {
        SignedJWT token = new SignedJWT(
                HEADER,
                new JWTClaimsSet.Builder()
                        .subject(identity.playerId())
                        .claim(ROOM_CLAIM, identity.roomId())
                        .expirationTime(Date.from(expiry))
                        .build());
        try {
            token.sign(new MACSigner(key));
        } catch (JOSEException e) {
            throw new IllegalStateException("failed to sign a player token", e);
        }
        return token.serialize();
    }

    /** Returns null unless one of {@code keys} signed {@code token} and its claims are valid at {@code now}. */
    static @Nullable PlayerIdentity verifyToken(String token, Instant now, List<String> keys) {
        try {
            SignedJWT jwt = SignedJWT.parse(token);
            if (!JWSAlgorithm.HS256.equals(jwt.getHeader().getAlgorithm())) {
                return null;
            }
            for (String key : keys) {
                if (jwt.verify(new MACVerifier(key))) {
                    return readIdentity(jwt.getJWTClaimsSet(), now);
                }
            }
            return null;
        } catch (ParseException | JOSEException | RuntimeException e) {
            // The library throws unchecked exceptions for some malformed headers, such as the JSON value null.
            return null;
        }
    }

    private static @Nullable PlayerIdentity readIdentity(JWTClaimsSet claims, Instant now) throws ParseException {
        String playerId = claims.getSubject();
        String roomId = claims.getStringClaim(ROOM_CLAIM);
        Date expiry = claims.getExpirationTime();
        Date notBefore = claims.getNotBeforeTime();
        boolean isCurrent = expiry != null
                && now.isBefore(expiry.toInstant())
                && (notBefore == null || !now.isBefore(notBefore.toInstant()));
        if (!isCurrent || roomId == null || playerId == null || !HostLimits.isValidPlayerId(playerId)) {
            return null;
        }
        return new PlayerIdentity(roomId, playerId);
    }
}
