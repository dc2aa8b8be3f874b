package io.fairbuzz.protocol.host;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The response of {@code GET .../questions/{question}/outcome}: a ruling with its judgements applied.
 *
 * @param missingCount the players whom the ruling stopped awaiting; null if it precedes the upgrade to release 0.5.0
 * @param lateWinners the late answers that beat {@code winner}
 * @param judgementsMayBeMissing whether the room was open in a restored backup, after which it may have had further judgements
 * @param maxPossibleGainMs the most by which the winner can have understated their reaction time; null if there is no bound
 * @param marginMs from the winner to the next correct answer; null without a winner, and in a ruling before release 0.6.0
 */
public record Outcome(
        String roomId,
        int question,
        String digest,
        String closeReason,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer missingCount,
        int rankedCount,
        boolean voided,
        @Nullable String winner,
        List<String> winnerFlags,
        boolean winnerVerified,
        @Nullable RankingEntry winnerEntry,
        List<Judgement> judgements,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<LateAnswer> lateWinners,

        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean judgementsMayBeMissing,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long maxPossibleGainMs,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long marginMs) {
    /** Creates an outcome without {@code missingCount}. */
    public Outcome(
            String roomId,
            int question,
            String digest,
            String closeReason,
            int rankedCount,
            boolean voided,
            @Nullable String winner,
            List<String> winnerFlags,
            boolean winnerVerified,
            @Nullable RankingEntry winnerEntry,
            List<Judgement> judgements,
            List<LateAnswer> lateWinners,
            boolean judgementsMayBeMissing) {
        this(
                roomId,
                question,
                digest,
                closeReason,
                null,
                rankedCount,
                voided,
                winner,
                winnerFlags,
                winnerVerified,
                winnerEntry,
                judgements,
                lateWinners,
                judgementsMayBeMissing,
                null,
                null);
    }
}
