package io.fairbuzz.simulation;

import io.fairbuzz.core.model.PlayerOutcome;
import io.fairbuzz.core.model.RankingEntry;
import io.fairbuzz.core.model.RulingSummary;
import io.fairbuzz.protocol.player.ServerMessage;
import java.util.List;
import java.util.Locale;

/** Converts the core's rulings to wire messages. */
final class RulingFrames {
    private RulingFrames() {}

    static ServerMessage.Ruling createFrame(
            RulingSummary summary, List<RankingEntry> ranking, ServerMessage.Outcome outcome) {
        List<ServerMessage.TopEntry> top = ranking.stream()
                .limit(RulingSummary.TOP_COUNT)
                .map(entry -> new ServerMessage.TopEntry(entry.rank(), entry.playerId(), entry.reactionMicros()))
                .toList();
        return new ServerMessage.Ruling(
                summary.question(), summary.digest(), summary.winner(), summary.rankedCount(), top, outcome);
    }

    static ServerMessage.Outcome convertOutcome(PlayerOutcome outcome) {
        return new ServerMessage.Outcome(
                formatName(outcome.getStatus()),
                outcome.rank(),
                outcome.reactionMicros(),
                formatName(outcome.refusal()));
    }

    /** Returns null for null. */
    static String formatName(Enum<?> constant) {
        return constant == null ? null : constant.name().toLowerCase(Locale.ROOT);
    }
}
