package io.fairbuzz.protocol.host;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code POST /v1/rooms/{room_id}/tokens}.
 *
 * @param role {@link #SPECTATOR}, or {@link #PLAYER}, which null also means
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record TokenRequest(
        List<String> playerIds, int lifetimeS, @Nullable String role) {
    public static final String PLAYER = "player";
    public static final String SPECTATOR = "spectator";

    public TokenRequest(List<String> playerIds, int lifetimeS) {
        this(playerIds, lifetimeS, null);
    }
}
