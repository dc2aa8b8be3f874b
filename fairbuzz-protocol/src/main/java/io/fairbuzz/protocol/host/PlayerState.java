package io.fairbuzz.protocol.host;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * One player in a {@link PlayerPage}.
 *
 * @param presence {@code invited}, {@code present}, {@code away}, {@code left} or {@code banned}
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record PlayerState(
        String playerId, String presence, @Nullable String banReason) {}
