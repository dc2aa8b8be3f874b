package io.fairbuzz.protocol.show;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import org.jspecify.annotations.Nullable;

/**
 * One player's result in a show, with the components of {@link io.fairbuzz.protocol.host.AnswerReport}.
 *
 * @param rank in the show
 * @param roomId null in a huge game, like {@code roomRank}
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record ShowAnswerReport(
        String status,
        @Nullable String reason,
        @Nullable Integer rank,
        @Nullable Long reactionUs,
        @Nullable String roomId,
        @Nullable Integer roomRank,
        JsonNode evidence) {}
