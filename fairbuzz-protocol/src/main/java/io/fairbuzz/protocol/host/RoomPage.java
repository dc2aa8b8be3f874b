package io.fairbuzz.protocol.host;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The response of {@code GET /v1/rooms}.
 *
 * @param next the {@code after} parameter of the next page; null on the last one
 */
public record RoomPage(List<RoomSummary> rooms, @Nullable String next) {}
