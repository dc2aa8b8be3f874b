package io.fairbuzz.protocol.show;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.fairbuzz.protocol.host.LateAnswer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A show's ruling with its judgements applied. The components are those of {@link io.fairbuzz.protocol.host.Outcome}. */
public record ShowOutcome(
        String showId,
        int question,
        String digest,
        String closeReason,
        int missingCount,
        int rankedCount,
        boolean voided,
        @Nullable String winner,
        List<String> winnerFlags,
        boolean winnerVerified,
        @Nullable ShowEntry winnerEntry,
        List<ShowJudgement> judgements,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<LateAnswer> lateWinners,

        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean judgementsMayBeMissing,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long maxPossibleGainMs,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long marginMs) {}
