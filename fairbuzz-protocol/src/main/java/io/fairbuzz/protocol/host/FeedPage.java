package io.fairbuzz.protocol.host;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The response of {@code GET /v1/feeds/{id}}.
 *
 * @param cursor the {@code after} parameter of the next request; valid on every node
 * @param archivedPosition the last event position that a continuous backup holds; null without one
 */
public record FeedPage(
        List<FeedEntry> rulings,
        String cursor,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long archivedPosition) {
    public FeedPage(List<FeedEntry> rulings, String cursor) {
        this(rulings, cursor, null);
    }
}
