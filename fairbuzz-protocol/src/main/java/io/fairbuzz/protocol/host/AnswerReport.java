package io.fairbuzz.protocol.host;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import org.jspecify.annotations.Nullable;

/**
 * The response of {@code GET .../answers/{player_id}}.
 *
 * @param status {@code pending}, {@code ranked}, {@code unranked}, {@code refused} or {@code no_answer}
 * @param evidence an open set of fields, listed in docs/protocol.md
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record AnswerReport(
        String status,
        @Nullable String reason,
        @Nullable Integer rank,
        @Nullable Long reactionUs,
        JsonNode evidence) {}
