package io.fairbuzz.core.log;

import static java.util.Objects.requireNonNull;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.archive.RulingHeader;
import io.fairbuzz.core.grading.Grader;
import io.fairbuzz.core.model.AnswerKey;
import io.fairbuzz.core.model.JudgedAnswer;
import io.fairbuzz.core.model.PlayerResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Searches a ruling for the accepted answers that are neither incorrect nor disqualified. */
final class QualifyingResults {
    private static final int SCAN_ENTRY_COUNT = 128;

    private final Archive archive;
    private final RulingHeader header;
    private final Set<String> disqualified;
    private final @Nullable Grader grader;

    /** Unless it is null, {@code key} decides which answers are correct. The nearest number takes a scan of all answers. */
    QualifyingResults(Archive archive, RulingHeader header, Set<String> disqualified, @Nullable AnswerKey key) {
        this.archive = archive;
        this.header = header;
        this.disqualified = disqualified;
        Grader created = key == null ? null : new Grader(key);
        if (created != null && created.needsNearestChoice()) {
            List<@Nullable String> choices = new ArrayList<>();
            findAcceptedResult(0, result -> {
                choices.add(requireNonNull(result.judged()).answer().choice());
                return false;
            });
            created = created.withNearestChoice(created.findNearestChoice(choices.stream()));
        }
        this.grader = created;
    }

    @Nullable
    PlayerResult findQualifyingResult(int afterRank) {
        PlayerResult found = findAcceptedResult(
                afterRank, result -> !Boolean.FALSE.equals(gradeResult(result).correct()));
        return found == null ? null : gradeResult(found);
    }

    private PlayerResult gradeResult(PlayerResult result) {
        return grader == null ? result : grader.gradeResult(result);
    }

    /** An unranked accepted answer continues the ranks, if the ruling has a collection limit or is incomplete. Only the latter has anonymous ones. */
    private @Nullable PlayerResult findAcceptedResult(int afterRank, Predicate<PlayerResult> filter) {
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
                if (!disqualified.contains(result.playerId()) && filter.test(result)) {
                    return result.withRank(rank, judged);
                }
            }
        }
        return null;
    }
}
