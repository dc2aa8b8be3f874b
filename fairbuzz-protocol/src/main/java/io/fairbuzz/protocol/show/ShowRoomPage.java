package io.fairbuzz.protocol.show;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One page of {@code GET /v1/shows/{show_id}/rooms}, which is empty for a huge game. */
public record ShowRoomPage(List<String> roomIds, @Nullable String next) {}
