package io.fairbuzz.protocol.host;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * The response of {@code GET .../questions/{question}}. The counts and the age are null unless it is open.
 *
 * @param body null if release 0.1.0 ruled the question
 * @param undecidedCount the eligible players with neither an answer nor a pass
 * @param outcome null while the question is open
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record QuestionState(
        String roomId,
        int question,
        boolean open,
        @Nullable QuestionBody body,
        @Nullable Integer answerCount,
        @Nullable Integer undecidedCount,
        @Nullable Long ageMs,
        @Nullable Outcome outcome) {}
