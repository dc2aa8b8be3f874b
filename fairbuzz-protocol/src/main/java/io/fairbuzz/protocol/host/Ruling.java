package io.fairbuzz.protocol.host;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A ruling, or one page of it.
 *
 * @param winner null if nobody qualifies
 * @param rankedCount the entry count of the whole ranking, whatever the page
 * @param digest see {@link RulingDigest}
 * @param winnerVerified null, like {@code closeReason}, for a ruling of release 0.1.0
 * @param showId null, like {@code showQuestion}, unless the question belongs to a show, whose rule then breaks the ties
 */
public record Ruling(
        String roomId,
        int question,
        long cutoffUs,
        @Nullable String winner,
        int rankedCount,
        String digest,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean winnerVerified,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String closeReason,
        List<RankingEntry> ranking,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String showId,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer showQuestion) {
    public Ruling(
            String roomId,
            int question,
            long cutoffUs,
            @Nullable String winner,
            int rankedCount,
            String digest,
            @Nullable Boolean winnerVerified,
            @Nullable String closeReason,
            List<RankingEntry> ranking) {
        this(roomId, question, cutoffUs, winner, rankedCount, digest, winnerVerified, closeReason, ranking, null, null);
    }

    public Ruling(
            String roomId,
            int question,
            long cutoffUs,
            @Nullable String winner,
            int rankedCount,
            String digest,
            List<RankingEntry> ranking) {
        this(roomId, question, cutoffUs, winner, rankedCount, digest, null, null, ranking);
    }

    public Ruling withRanking(List<RankingEntry> entries) {
        return new Ruling(
                roomId,
                question,
                cutoffUs,
                winner,
                rankedCount,
                digest,
                winnerVerified,
                closeReason,
                entries,
                showId,
                showQuestion);
    }
}
