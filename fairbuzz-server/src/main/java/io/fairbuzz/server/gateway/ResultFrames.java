package io.fairbuzz.server.gateway;

import io.fairbuzz.core.model.Durations;
import io.fairbuzz.core.model.OutcomeNotice;
import io.fairbuzz.core.model.PlayerOutcome;
import io.fairbuzz.core.model.QuestionRecap;
import io.fairbuzz.core.model.RankingEntry;
import io.fairbuzz.core.model.RulingSummary;
import io.fairbuzz.core.model.SharedRuling;
import io.fairbuzz.protocol.player.ServerMessage;
import io.fairbuzz.protocol.player.ServerMessage.TopEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Converts the core's rulings and outcomes to the messages that players receive. */
final class ResultFrames {
    private static final Map<Enum<?>, String> WIRE_NAMES = new ConcurrentHashMap<>();

    private ResultFrames() {}

    /** Returns the ruling as a spectator receives it. */
    static ServerMessage.Ruling convertRuling(SharedRuling ruling) {
        RulingSummary summary = ruling.summary();
        List<TopEntry> top = new ArrayList<>(ruling.top().size());
        for (RankingEntry entry : ruling.top()) {
            top.add(new TopEntry(entry.rank(), entry.playerId(), entry.reactionMicros(), entry.correct(), null));
        }
        return new ServerMessage.Ruling(
                summary.question(),
                summary.digest(),
                summary.winner(),
                summary.rankedCount(),
                top,
                convertOutcome(PlayerOutcome.NO_ANSWER),
                convertWinner(ruling.winner()),
                summary.cutoffMicros(),
                summary.closeReason() == null ? null : getWireName(summary.closeReason()));
    }

    static ServerMessage.Outcome convertOutcome(PlayerOutcome outcome) {
        return new ServerMessage.Outcome(
                getWireName(outcome.getStatus()),
                outcome.rank() > 0 ? outcome.rank() : null,
                outcome.reactionMicros() == Durations.UNKNOWN ? null : outcome.reactionMicros(),
                outcome.refusal() == null ? null : getWireName(outcome.refusal()),
                outcome.choice(),
                outcome.correct(),
                outcome.eligible(),
                outcome.passed());
    }

    static ServerMessage convertNotice(OutcomeNotice notice, String recipientId) {
        TopEntry winner = convertWinner(notice.winner());
        return new ServerMessage.JudgedOutcome(
                notice.question(),
                notice.judgementCount(),
                notice.voided(),
                winner == null ? null : winner.playerId(),
                winner,
                notice.listDisqualified(recipientId));
    }

    static ServerMessage convertRecap(QuestionRecap recap) {
        return new ServerMessage.Recap(
                recap.question(),
                recap.promptJson(),
                (int) Durations.toMillis(recap.answerWindowMicros()),
                recap.choice(),
                recap.late());
    }

    static String getWireName(Enum<?> constant) {
        return WIRE_NAMES.computeIfAbsent(constant, key -> key.name().toLowerCase(Locale.ROOT));
    }

    private static @Nullable TopEntry convertWinner(@Nullable RankingEntry entry) {
        return entry == null
                ? null
                : new TopEntry(entry.rank(), entry.playerId(), entry.reactionMicros(), entry.correct(), entry.choice());
    }
}
