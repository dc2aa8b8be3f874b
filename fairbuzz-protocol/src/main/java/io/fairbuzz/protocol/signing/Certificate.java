package io.fairbuzz.protocol.signing;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.fairbuzz.protocol.host.Judgement;
import io.fairbuzz.protocol.host.QuestionBody;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a cluster signs about a ruled question. Of two certificates of one question, the newer has more judgements.
 *
 * @param digest the ruling's, which covers its whole ranking
 * @param body null if release 0.1.0 ruled the question
 * @param winner the winner after {@code judgements}
 * @param judgementsMayBeMissing as in {@link io.fairbuzz.protocol.host.Outcome}
 * @param roomClosed whether the room was closed, so that no judgement can follow; always false before release 0.4.0
 */
public record Certificate(
        String roomId,
        int question,
        String digest,
        @Nullable QuestionBody body,
        List<Judgement> judgements,
        boolean voided,
        @Nullable String winner,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean judgementsMayBeMissing,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean roomClosed) {
    public Certificate(
            String roomId,
            int question,
            String digest,
            @Nullable QuestionBody body,
            List<Judgement> judgements,
            boolean voided,
            @Nullable String winner,
            boolean judgementsMayBeMissing) {
        this(roomId, question, digest, body, judgements, voided, winner, judgementsMayBeMissing, false);
    }

    public Certificate(
            String roomId,
            int question,
            String digest,
            @Nullable QuestionBody body,
            List<Judgement> judgements,
            boolean voided,
            @Nullable String winner) {
        this(roomId, question, digest, body, judgements, voided, winner, false);
    }
}
