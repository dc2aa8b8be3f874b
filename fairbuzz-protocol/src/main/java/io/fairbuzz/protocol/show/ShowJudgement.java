package io.fairbuzz.protocol.show;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.fairbuzz.protocol.host.AnswerKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A judgement in a show. The components are those of {@link io.fairbuzz.protocol.host.Judgement}. */
public record ShowJudgement(
        String showId,
        int question,
        int sequence,
        String kind,
        @Nullable String playerId,
        String reason,
        @Nullable String digest,
        boolean voided,
        @Nullable String winner,
        List<String> winnerFlags,
        boolean winnerVerified,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String actor,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String time,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable AnswerKey answerKey) {}
