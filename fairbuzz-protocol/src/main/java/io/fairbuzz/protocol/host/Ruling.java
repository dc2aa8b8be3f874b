package io.fairbuzz.protocol.host;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A ruling, or one page of it.
 *
 * @param winner null if nobody qualifies
 * @param rankedCount the entry count of the whole ranking, whatever the page
 * @param digest see {@link RulingDigest}
 */
public record Ruling(
        String roomId,
        int question,
        long cutoffUs,
        @Nullable String winner,
        int rankedCount,
        String digest,
        List<RankingEntry> ranking) {
    public Ruling withRanking(List<RankingEntry> entries) {
        return new Ruling(roomId, question, cutoffUs, winner, rankedCount, digest, entries);
    }
}
