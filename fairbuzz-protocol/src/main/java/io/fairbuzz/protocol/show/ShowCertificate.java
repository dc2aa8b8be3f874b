package io.fairbuzz.protocol.show;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.fairbuzz.protocol.host.QuestionBody;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a cluster signs about a show's ruled question. Of two certificates of one question, the newer has more judgements.
 *
 * @param digest the ruling's, which covers its whole ranking
 * @param winner the winner after {@code judgements}
 * @param showClosed whether the show was closed, so that no judgement can follow
 */
public record ShowCertificate(
        String showId,
        int question,
        String digest,
        QuestionBody body,
        ShowQuestionOptions options,
        List<ShowJudgement> judgements,
        boolean voided,
        @Nullable String winner,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean judgementsMayBeMissing,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean showClosed) {}
