package io.fairbuzz.protocol.show;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One page of a show's ruling. Only {@code ranking} depends on the page.
 *
 * @param correctCount null if the question has no {@code correct_choices}
 * @param choiceCounts the most frequent choices first
 * @param otherChoiceCount the ranked answers that {@code choiceCounts} does not count
 */
public record ShowRuling(
        String showId,
        int question,
        long cutoffUs,
        @Nullable String winner,
        int rankedCount,
        String digest,
        boolean winnerVerified,
        String closeReason,
        int missingCount,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer correctCount,
        List<ChoiceCount> choiceCounts,
        int otherChoiceCount,
        @Nullable ShowEntry winnerEntry,
        List<ShowEntry> ranking) {
    public ShowRuling withRanking(List<ShowEntry> entries) {
        return new ShowRuling(
                showId,
                question,
                cutoffUs,
                winner,
                rankedCount,
                digest,
                winnerVerified,
                closeReason,
                missingCount,
                correctCount,
                choiceCounts,
                otherChoiceCount,
                winnerEntry,
                entries);
    }
}
