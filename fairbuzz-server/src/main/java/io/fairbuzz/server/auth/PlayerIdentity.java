package io.fairbuzz.server.auth;

import io.fairbuzz.protocol.host.HostLimits;
import java.util.regex.Pattern;

/** The holder that a token names. A {@code spectator} receives prompts and rulings, but has no seat. */
public record PlayerIdentity(String roomId, String playerId, boolean spectator) {
    private static final Pattern DOT_SEGMENT = Pattern.compile("(^|/)\\.\\.?(/|\\z)");

    public PlayerIdentity(String roomId, String playerId) {
        this(roomId, playerId, false);
    }

    /**
     * Returns whether a token may name {@code playerId}. HTTP clients and proxies remove the path segments "." and "..",
     * even if they or the slashes around them are percent-encoded, so a host could not address such a player.
     */
    public static boolean isValidSubject(String playerId) {
        return HostLimits.isValidPlayerId(playerId)
                && !DOT_SEGMENT.matcher(playerId).find();
    }
}
