package io.fairbuzz.simulation;

import io.fairbuzz.core.model.PlayerOutcome;
import io.fairbuzz.core.model.RulingSummary;
import io.fairbuzz.core.model.SharedRuling;
import io.fairbuzz.core.model.ShowNotice;
import io.fairbuzz.protocol.player.ServerMessage;
import java.util.List;
import java.util.Locale;

/** Converts the core's rulings to wire messages. */
final class RulingFrames {
    private RulingFrames() {}

    static ServerMessage.Ruling createFrame(SharedRuling ruling, PlayerOutcome outcome) {
        RulingSummary summary = ruling.summary();
        List<ServerMessage.TopEntry> top = ruling.top().stream()
                .limit(RulingSummary.TOP_COUNT)
                .map(entry -> new ServerMessage.TopEntry(entry.rank(), entry.playerId(), entry.reactionMicros()))
                .toList();
        return new ServerMessage.Ruling(
                summary.question(),
                summary.digest(),
                summary.winner(),
                summary.rankedCount(),
                top,
                convertOutcome(outcome),
                null,
                null,
                null,
                ruling.show() == null ? null : convertNotice(ruling.show()),
                null);
    }

    static ServerMessage.Outcome convertOutcome(PlayerOutcome outcome) {
        return new ServerMessage.Outcome(
                formatName(outcome.getStatus()),
                outcome.rank(),
                outcome.reactionMicros(),
                formatName(outcome.refusal()),
                null,
                null,
                true,
                false,
                outcome.roomRank());
    }

    private static ServerMessage.ShowSummary convertNotice(ShowNotice notice) {
        return new ServerMessage.ShowSummary(
                notice.showId(),
                notice.question(),
                notice.correctCount() == ShowNotice.ABSENT ? null : notice.correctCount(),
                HostDocuments.convertChoiceCounts(notice.choiceCounts()),
                notice.roomRankedCount() == ShowNotice.ABSENT ? null : notice.roomRankedCount());
    }

    /** Returns null for null. */
    static String formatName(Enum<?> constant) {
        return constant == null ? null : constant.name().toLowerCase(Locale.ROOT);
    }
}
