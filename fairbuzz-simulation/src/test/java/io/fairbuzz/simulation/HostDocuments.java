package io.fairbuzz.simulation;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fairbuzz.core.archive.QuestionOutcome;
import io.fairbuzz.core.host.JudgedRuling;
import io.fairbuzz.protocol.host.HostJson;
import io.fairbuzz.protocol.host.LateAnswer;
import io.fairbuzz.protocol.host.Outcome;
import io.fairbuzz.protocol.host.RankingEntry;
import java.util.Map;

/** Converts the core's replies to the public documents that the history checker reads. */
final class HostDocuments {
    private HostDocuments() {}

    static RankingEntry convertEntry(io.fairbuzz.core.model.RankingEntry entry) {
        return new RankingEntry(
                entry.rank(), entry.playerId(), entry.reactionMicros(), entry.choice(), entry.correct(), entry.flags());
    }

    /** Sets only the fields that are checked. Requires that the question is not voided. */
    static Outcome convertJudgedRuling(JudgedRuling ruling) {
        QuestionOutcome outcome = ruling.outcome();
        ObjectNode document = HostJson.MAPPER
                .createObjectNode()
                .put("winner", outcome.getWinnerId())
                .put("winner_verified", outcome.winnerVerified())
                .putPOJO("winner_entry", outcome.winner() == null ? null : convertEntry(outcome.winner()))
                .putPOJO(
                        "judgements",
                        ruling.judgements().stream()
                                .map(judgement -> Map.of("player_id", judgement.playerId()))
                                .toList())
                .putPOJO(
                        "late_winners",
                        ruling.lateWinners().stream()
                                .map(late -> new LateAnswer(late.playerId(), late.reactionMicros()))
                                .toList());
        return HostJson.MAPPER.convertValue(document, Outcome.class);
    }
}
