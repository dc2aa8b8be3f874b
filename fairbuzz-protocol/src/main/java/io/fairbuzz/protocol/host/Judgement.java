package io.fairbuzz.protocol.host;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A void, a disqualification or a regrade, with the outcome after it.
 *
 * @param sequence counts from 1 in each question
 * @param kind {@code void}, {@code disqualification} or {@code regrade}
 * @param digest the ruling's; null while the question is open, which has no outcome yet
 * @param actor the ID of the API key; null before release 0.6.0, and in a room's copy of a show's judgement
 * @param answerKey null except in a regrade
 * @param time in RFC 3339 format; null before release 0.6.0
 */
public record Judgement(
        String roomId,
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
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable AnswerKey answerKey) {
    /** Creates a judgement without an actor and a time. */
    public Judgement(
            String roomId,
            int question,
            int sequence,
            String kind,
            @Nullable String playerId,
            String reason,
            @Nullable String digest,
            boolean voided,
            @Nullable String winner,
            List<String> winnerFlags,
            boolean winnerVerified) {
        this(
                roomId,
                question,
                sequence,
                kind,
                playerId,
                reason,
                digest,
                voided,
                winner,
                winnerFlags,
                winnerVerified,
                null,
                null,
                null);
    }
}
