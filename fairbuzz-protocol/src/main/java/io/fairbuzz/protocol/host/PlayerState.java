package io.fairbuzz.protocol.host;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * One player in a {@link PlayerPage}.
 *
 * @param presence {@code invited}, {@code present}, {@code away}, {@code left} or {@code banned}
 * @param disconnected true if a {@code present} player's client has closed its connections, and otherwise null
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record PlayerState(
        String playerId,
        String presence,
        @Nullable String banReason,
        @Nullable Boolean disconnected) {
    public PlayerState(String playerId, String presence, @Nullable String banReason) {
        this(playerId, presence, banReason, null);
    }
}
