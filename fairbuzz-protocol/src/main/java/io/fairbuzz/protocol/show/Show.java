package io.fairbuzz.protocol.show;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The response of {@code GET /v1/shows/{show_id}}.
 *
 * @param expectedPlayers null unless the show is a huge game
 * @param playerCount the seats of all rooms; null in a list, or if a room's shard is unavailable
 * @param primary the node that coordinates the show; null in a list, like {@code replicas}
 * @param lastQuestion 0 before the first question; a scheduled question counts
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Show(
        String showId,
        @Nullable String name,
        @Nullable Integer expectedPlayers,
        int roomCount,
        @Nullable Integer playerCount,
        int lastQuestion,
        boolean questionOpen,
        boolean closed,
        @Nullable String primary,
        @Nullable List<String> replicas) {}
