package io.fairbuzz.simulation;

import io.fairbuzz.core.model.PlayerOutcome;
import io.fairbuzz.core.model.RankingEntry;
import io.fairbuzz.core.model.RulingSummary;
import io.fairbuzz.protocol.player.ServerMessage;
import java.util.List;
import java.util.Objects;

/** Converts the core's rulings to wire messages. Statuses and reasons keep the names of their enum constants. */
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
                outcome.getStatus().name(),
                outcome.rank(),
                outcome.reactionMicros(),
                Objects.toString(outcome.refusal(), null));
    }
}
