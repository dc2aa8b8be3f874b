package io.fairbuzz.core.log;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.archive.RulingHeader;
import io.fairbuzz.core.model.JudgedAnswer;
import io.fairbuzz.core.model.PlayerResult;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Searches a ruling for the accepted answers that are neither incorrect nor disqualified. */
final class QualifyingResults {
    private static final int SCAN_ENTRY_COUNT = 128;

    private QualifyingResults() {}

    /** An unranked accepted answer continues the ranks, if the ruling has a collection limit or is incomplete. Only the latter has anonymous ones. */
    static @Nullable PlayerResult findQualifyingResult(
            Archive archive, RulingHeader header, int afterRank, Set<String> disqualified) {
        int maxRank = header.evidence().hasCollectionLimit() || header.incomplete()
                ? header.resultCount()
                : header.summary().rankedCount();
        for (int rank = afterRank; rank < maxRank; ) {
            for (PlayerResult result : archive.readResults(
                    header, rank, Math.min(maxRank - rank, SCAN_ENTRY_COUNT - rank % SCAN_ENTRY_COUNT))) {
                rank++;
                if (result.equals(PlayerResult.ERASED)) {
                    continue;
                }
                JudgedAnswer judged = result.judged();
                if (judged == null || judged.refusal() != null) {
                    return null;
                }
                if (!Boolean.FALSE.equals(result.correct()) && !disqualified.contains(result.playerId())) {
                    return result.withRank(rank, judged);
                }
            }
        }
        return null;
    }
}
