package io.fairbuzz.protocol.show;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.fairbuzz.protocol.host.RankingEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One answer in a show's ranking.
 *
 * @param rank counts from 1, across all rooms
 * @param roomId null in a huge game
 * @param partition the index of the player's hidden room in a huge game, which the digest needs; otherwise null
 * @param correct null if the question has no {@code correct_choices}
 */
public record ShowEntry(
        int rank,
        String playerId,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String roomId,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer partition,
        long reactionUs,
        @Nullable String choice,
        @Nullable Boolean correct,
        List<String> flags) {
    public RankingEntry toRankingEntry() {
        return new RankingEntry(rank, playerId, reactionUs, choice, correct, flags);
    }
}
