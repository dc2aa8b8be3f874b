package io.fairbuzz.protocol.host;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import org.jspecify.annotations.Nullable;

/** One player in an {@link AnswerPage}. See {@link AnswerReport} for the fields. */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record PlayerAnswer(
        String playerId,
        String status,
        @Nullable String reason,
        @Nullable Integer rank,
        @Nullable Long reactionUs,
        @Nullable Boolean correct,
        JsonNode evidence) {}
