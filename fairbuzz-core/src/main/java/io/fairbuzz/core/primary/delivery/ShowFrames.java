package io.fairbuzz.core.primary.delivery;

import static java.util.Objects.requireNonNull;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.grading.Grader;
import io.fairbuzz.core.log.ShowResults;
import io.fairbuzz.core.model.OutcomeNotice;
import io.fairbuzz.core.model.PlayerOutcome;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.Reveal;
import io.fairbuzz.core.model.RoomIds;
import io.fairbuzz.core.model.RulingSummary;
import io.fairbuzz.core.model.SharedRuling;
import io.fairbuzz.core.model.ShowNotice;
import io.fairbuzz.core.model.ShowRuling;
import io.fairbuzz.core.model.ShowVerdict;
import org.jspecify.annotations.Nullable;

/** Replaces a room's ruling with its show's, for the room's connections. {@code nearestGrader} is null unless the nearest number wins. */
record ShowFrames(
        ShowResults results,
        ShowVerdict verdict,
        boolean roomVisible,
        @Nullable Grader nearestGrader) {
    /** Returns null unless the question belongs to a show, and the room has its verdict. */
    static @Nullable ShowFrames find(Archive archive, String roomId, int question) {
        ShowVerdict verdict = archive.getShows().findVerdict(roomId, question);
        return verdict == null
                ? null
                : new ShowFrames(
                        ShowResults.load(archive, requireNonNull(archive.findRuling(roomId, question))),
                        verdict,
                        RoomIds.isVisible(roomId),
                        Grader.createForOutcome(
                                Grader.findOverridingKey(archive.findStoredBody(roomId, question), null),
                                verdict.ruling().winner()));
    }

    long estimateHeapBytes() {
        return (long) Integer.BYTES * results.getHeader().summary().rankedCount()
                + DeliveryCache.LISTED_ID_BYTES
                        * (verdict.disqualified().size()
                                + verdict.ruling().choiceCounts().size());
    }

    SharedRuling createRuling(QuestionSettings settings) {
        ShowRuling ruling = verdict.ruling();
        RulingSummary show = ruling.summary();
        RulingSummary room = results.getHeader().summary();
        return new SharedRuling(
                new RulingSummary(
                        room.roomId(),
                        room.question(),
                        show.cutoffMicros(),
                        show.winner(),
                        show.rankedCount(),
                        show.digest(),
                        show.closeReason(),
                        show.winnerVerified()),
                ruling.top(),
                ruling.winner(),
                new ShowNotice(
                        show.roomId(),
                        show.question(),
                        settings.correctChoices() != null && !settings.isGradedByHost()
                                ? ruling.correctCount()
                                : ShowNotice.ABSENT,
                        ruling.choiceCounts().stream()
                                .limit(ShowNotice.MAX_CHOICE_COUNT)
                                .toList(),
                        roomVisible ? room.rankedCount() : ShowNotice.ABSENT,
                        roomVisible && !hidesGrading() ? room.winner() : null,
                        settings.scoring().points() != null),
                Reveal.create(settings, show, ruling.choiceCounts()::stream),
                settings.isGradedByHost());
    }

    PlayerOutcome convertOutcome(PlayerOutcome roomOutcome) {
        int position = results.getPosition(roomOutcome.rank());
        PlayerOutcome graded = nearestGrader == null || roomOutcome.correct() == null
                ? roomOutcome
                : roomOutcome.withCorrect(nearestGrader.acceptsChoice(roomOutcome.choice()));
        return graded.withRanks(
                position <= verdict.ruling().summary().rankedCount() ? position : 0,
                roomVisible ? roomOutcome.rank() : 0);
    }

    /** The room has graded its answers, but the show ranks nobody, and the host may ask the question again. */
    private boolean hidesGrading() {
        return !verdict.ruling().hasRanking();
    }

    /** Returns null without judgements. */
    @Nullable
    OutcomeNotice createNotice() {
        RulingSummary room = results.getHeader().summary();
        return verdict.judgementCount() == 0
                ? null
                : OutcomeNotice.create(
                        room,
                        verdict.judgementCount(),
                        verdict.voided(),
                        verdict.winner(),
                        verdict.disqualified(),
                        verdict.ruling()::showsPlayer);
    }
}
