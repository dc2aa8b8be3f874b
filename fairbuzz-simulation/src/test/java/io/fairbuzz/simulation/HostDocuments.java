package io.fairbuzz.simulation;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fairbuzz.core.archive.QuestionOutcome;
import io.fairbuzz.core.host.JudgedRuling;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.RulingSummary;
import io.fairbuzz.core.model.ShowDefinition;
import io.fairbuzz.protocol.host.HostJson;
import io.fairbuzz.protocol.host.LateAnswer;
import io.fairbuzz.protocol.host.Outcome;
import io.fairbuzz.protocol.host.RankingEntry;
import io.fairbuzz.protocol.show.ChoiceCount;
import io.fairbuzz.protocol.show.ShowEntry;
import io.fairbuzz.protocol.show.ShowRuling;
import java.util.Collections;
import java.util.List;

/** Converts the core's replies to the public documents that the history checker reads. */
final class HostDocuments {
    private HostDocuments() {}

    static RankingEntry convertEntry(io.fairbuzz.core.model.RankingEntry entry) {
        return new RankingEntry(
                entry.rank(), entry.playerId(), entry.reactionMicros(), entry.choice(), entry.correct(), entry.flags());
    }

    static List<ChoiceCount> convertChoiceCounts(List<io.fairbuzz.core.model.ChoiceCount> counts) {
        return counts.stream()
                .map(listed -> new ChoiceCount(listed.choice(), listed.count()))
                .toList();
    }

    static ShowRuling convertShowRuling(
            ShowDefinition show,
            QuestionSettings settings,
            io.fairbuzz.core.model.ShowRuling ruling,
            List<io.fairbuzz.core.model.RankingEntry> ranking) {
        RulingSummary summary = ruling.summary();
        return new ShowRuling(
                summary.roomId(),
                summary.question(),
                summary.cutoffMicros(),
                summary.winner(),
                summary.rankedCount(),
                summary.digest(),
                summary.winnerVerified(),
                RulingFrames.formatName(summary.closeReason()),
                ruling.evidence().missingCount(),
                settings.correctChoices() == null ? null : ruling.correctCount(),
                convertChoiceCounts(ruling.choiceCounts()),
                ruling.otherChoiceCount(),
                ruling.winner() == null ? null : convertShowEntry(show, ruling.winner()),
                ranking.stream().map(entry -> convertShowEntry(show, entry)).toList());
    }

    private static ShowEntry convertShowEntry(ShowDefinition show, io.fairbuzz.core.model.RankingEntry entry) {
        return new ShowEntry(
                entry.rank(),
                entry.playerId(),
                show.isPartitioned() ? null : entry.roomId(),
                show.isPartitioned() ? show.roomIds().indexOf(entry.roomId()) : null,
                entry.reactionMicros(),
                entry.choice(),
                entry.correct(),
                entry.flags());
    }

    /** Sets only the fields that are checked. */
    static Outcome convertJudgedRuling(JudgedRuling ruling) {
        QuestionOutcome outcome = ruling.outcome();
        ObjectNode document = HostJson.MAPPER
                .createObjectNode()
                .put("voided", outcome.voided())
                .put("winner", outcome.getWinnerId())
                .put("winner_verified", outcome.winnerVerified())
                .putPOJO("winner_entry", outcome.winner() == null ? null : convertEntry(outcome.winner()))
                .putPOJO(
                        "judgements",
                        ruling.judgements().stream()
                                .map(judgement -> Collections.singletonMap("player_id", judgement.playerId()))
                                .toList())
                .putPOJO(
                        "late_winners",
                        ruling.lateWinners().stream()
                                .map(late -> new LateAnswer(late.playerId(), late.reactionMicros()))
                                .toList());
        return HostJson.MAPPER.convertValue(document, Outcome.class);
    }
}
