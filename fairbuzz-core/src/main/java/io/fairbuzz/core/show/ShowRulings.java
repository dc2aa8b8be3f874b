package io.fairbuzz.core.show;

import io.fairbuzz.core.archive.QuestionOutcome;
import io.fairbuzz.core.grading.Grader;
import io.fairbuzz.core.log.ShowDigest;
import io.fairbuzz.core.model.AnswerKey;
import io.fairbuzz.core.model.ChoiceCount;
import io.fairbuzz.core.model.CloseEvidence;
import io.fairbuzz.core.model.Grading;
import io.fairbuzz.core.model.RankingEntry;
import io.fairbuzz.core.model.RulingSummary;
import io.fairbuzz.core.model.ShowLeader;
import io.fairbuzz.core.model.ShowRuling;
import io.fairbuzz.core.model.WinMargin;
import io.fairbuzz.core.timing.DelayFlags;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Derives a show's ruling and its winners from what the parts report. */
public final class ShowRulings {
    private ShowRulings() {}

    /** {@code reports} is empty if nobody is ranked. */
    static ShowRuling buildRuling(
            ShowQuestionId id,
            long answerWindowMicros,
            CloseEvidence evidence,
            long cutoffMicros,
            List<PartReport> reports,
            List<ChoiceCount> sortedChoiceCounts) {
        int rankedCount = reports.stream().mapToInt(PartReport::rankedCount).sum();
        QuestionOutcome outcome = selectWinner(
                reports.stream().flatMap(report -> report.leaders().stream()).toList(),
                null,
                answerWindowMicros,
                evidence.reason());
        List<ChoiceCount> choiceCounts =
                sortedChoiceCounts.stream().limit(ShowRuling.MAX_CHOICE_COUNT).toList();
        RulingSummary summary = new RulingSummary(
                id.showId(),
                id.question(),
                cutoffMicros,
                outcome.getWinnerId(),
                rankedCount,
                "",
                evidence.reason(),
                outcome.winnerVerified());
        return new ShowRuling(
                ShowDigest.addDigest(
                        summary,
                        reports.stream()
                                .flatMap(report -> report.leaves().stream())
                                .toList()),
                evidence,
                reports.stream()
                        .flatMap(report -> report.top().stream())
                        .sorted(Comparator.comparingInt(RankingEntry::rank))
                        .limit(RulingSummary.TOP_COUNT)
                        .toList(),
                outcome.winner(),
                reports.stream().mapToInt(PartReport::correctCount).sum(),
                choiceCounts,
                rankedCount - choiceCounts.stream().mapToInt(ChoiceCount::count).sum(),
                outcome.margin());
    }

    /** Returns the outcome in which the first of all parts' {@code leaders} wins. Like a room's successor, it may be past the cutoff.
     * With a {@code key}, the ruling's flag rests on the margin to another answer, and is replaced. */
    public static QuestionOutcome selectWinner(
            List<ShowLeader> leaders,
            @Nullable AnswerKey key,
            long answerWindowMicros,
            CloseEvidence.Reason closeReason) {
        List<ShowLeader> first = selectLeaders(leaders, key);
        if (first.isEmpty()) {
            return new QuestionOutcome(false, null, false);
        }
        long nextReactionMicros = first.size() == 1
                ? answerWindowMicros
                : Math.min(answerWindowMicros, first.getLast().entry().reactionMicros());
        ShowLeader winner = first.getFirst();
        return new QuestionOutcome(
                false,
                key == null
                        ? winner.entry()
                        : winner.entry()
                                .withFlags(DelayFlags.flagAnswer(winner.judged(), nextReactionMicros)
                                        .evidence()
                                        .getFlags()),
                !closeReason.mayLackAnswers() && DelayFlags.isVerified(winner.judged(), nextReactionMicros),
                WinMargin.of(winner.judged(), nextReactionMicros));
    }

    /** Returns the first of several rooms' {@code leaders}, which {@code key} has selected unless it is null. */
    public static List<ShowLeader> selectLeaders(List<ShowLeader> leaders, @Nullable AnswerKey key) {
        Stream<ShowLeader> correct = leaders.stream();
        if (key != null && key.grading() == Grading.NEAREST) {
            Grader grader = new Grader(key);
            Grader nearest = grader.withNearestChoice(grader.findNearestChoice(
                    leaders.stream().map(leader -> leader.entry().choice())));
            correct = correct.filter(
                    leader -> nearest.acceptsChoice(leader.entry().choice()));
        }
        return correct.sorted(Comparator.comparingInt(leader -> leader.entry().rank()))
                .limit(ShowLeader.COUNT)
                .toList();
    }
}
