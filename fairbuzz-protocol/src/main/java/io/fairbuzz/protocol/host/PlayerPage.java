package io.fairbuzz.protocol.host;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The response of {@code GET /v1/rooms/{room_id}/players}.
 *
 * @param next the {@code after} parameter of the next page; null on the last one
 */
public record PlayerPage(
        List<PlayerState> players, @Nullable String next) {}
