package io.fairbuzz.server.auth;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.crypto.MACVerifier;
import com.nimbusds.jwt.JWTClaimNames;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Player tokens: HS256 JWTs with the claims {@code sub} (player ID), {@code room_id} and {@code exp}, and optionally
 * {@code role}, {@code nbf} and {@code aud}.
 */
final class PlayerTokens {
    private static final String ROOM_CLAIM = "room_id";
    private static final String ROLE_CLAIM = "role";
    private static final String PLAYER_ROLE = "player";
    private static final String SPECTATOR_ROLE = "spectator";
    private static final String AUDIENCE = "fairbuzz";
    /** JWT libraries set {@code nbf} to the issuer's current time, whose clock may be ahead of this node's. */
    private static final Duration MAX_CLOCK_SKEW = Duration.ofMinutes(1);

    private static final JWSHeader HEADER =
            new JWSHeader.Builder(JWSAlgorithm.HS256).type(JOSEObjectType.JWT).build();

    private PlayerTokens() {}

    static String issueToken(PlayerIdentity identity, Instant expiry, String key) {
        SignedJWT token = new SignedJWT(
                HEADER,
                new JWTClaimsSet.Builder()
                        .subject(identity.playerId())
                        .claim(ROOM_CLAIM, identity.roomId())
                        .claim(ROLE_CLAIM, identity.spectator() ? SPECTATOR_ROLE : null)
                        .expirationTime(Date.from(expiry))
                        .build());
        try {
            token.sign(new MACSigner(key));
        } catch (JOSEException e) {
            throw new IllegalStateException("failed to sign a player token", e);
        }
        return token.serialize();
    }

    /** Returns null unless one of {@code keys} signed {@code token} and its claims are valid at {@code now}, apart from expiry. */
    static @Nullable PlayerToken readToken(String token, Instant now, List<String> keys) {
        try {
            SignedJWT jwt = SignedJWT.parse(token);
            if (!JWSAlgorithm.HS256.equals(jwt.getHeader().getAlgorithm())) {
                return null;
            }
            for (String key : keys) {
                if (jwt.verify(new MACVerifier(key))) {
                    return readClaims(jwt.getPayload().toJSONObject(), now);
                }
            }
            return null;
        } catch (ParseException | JOSEException | RuntimeException e) {
            // The library throws unchecked exceptions for some malformed headers, such as the JSON value null.
            return null;
        }
    }

    private static @Nullable PlayerToken readClaims(Map<String, Object> payload, Instant now) throws ParseException {
        JWTClaimsSet claims = JWTClaimsSet.parse(payload);
        String playerId = claims.getSubject();
        String roomId = claims.getStringClaim(ROOM_CLAIM);
        Instant expiry = readTime(payload, JWTClaimNames.EXPIRATION_TIME);
        Instant notBefore = readTime(payload, JWTClaimNames.NOT_BEFORE);
        boolean hasStarted = notBefore == null || !now.plus(MAX_CLOCK_SKEW).isBefore(notBefore);
        boolean isForThisService = payload.get(JWTClaimNames.AUDIENCE) == null
                || claims.getAudience().contains(AUDIENCE);
        String role = Objects.requireNonNullElse(claims.getStringClaim(ROLE_CLAIM), PLAYER_ROLE);
        if (expiry == null
                || !hasStarted
                || !isForThisService
                || roomId == null
                || playerId == null
                || !PlayerIdentity.isValidSubject(playerId)) {
            return null;
        }
        return switch (role) {
            case PLAYER_ROLE, SPECTATOR_ROLE ->
                new PlayerToken(
                        new PlayerIdentity(roomId, playerId, role.equals(SPECTATOR_ROLE)),
                        Duration.between(now, expiry));
            default -> null;
        };
    }

    /** The library's conversion to milliseconds overflows; this cast saturates. */
    private static @Nullable Instant readTime(Map<String, Object> payload, String claim) {
        return payload.get(claim) instanceof Number seconds
                ? Instant.ofEpochMilli((long) (seconds.doubleValue() * 1000))
                : null;
    }
}
