package io.fairbuzz.protocol.show;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.fairbuzz.protocol.host.QuestionBody;
import org.jspecify.annotations.Nullable;

/**
 * The response of {@code GET /v1/shows/{show_id}/questions/{question}}.
 *
 * @param state {@code scheduled}, {@code open}, {@code withheld} or {@code published}
 * @param body null for a read-only key while the question is scheduled
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record ShowQuestionState(
        String showId, int question, String state, @Nullable QuestionBody body, ShowQuestionOptions options) {}
