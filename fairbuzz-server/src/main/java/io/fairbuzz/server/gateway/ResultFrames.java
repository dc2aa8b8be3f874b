package io.fairbuzz.server.gateway;

import io.fairbuzz.core.model.Durations;
import io.fairbuzz.core.model.OutcomeNotice;
import io.fairbuzz.core.model.PlayerOutcome;
import io.fairbuzz.core.model.QuestionRecap;
import io.fairbuzz.core.model.RankingEntry;
import io.fairbuzz.core.model.Reveal;
import io.fairbuzz.core.model.RoomIds;
import io.fairbuzz.core.model.RulingSummary;
import io.fairbuzz.core.model.SharedRuling;
import io.fairbuzz.core.model.ShowNotice;
import io.fairbuzz.core.model.StandingsSummary;
import io.fairbuzz.core.stream.PrimaryMessage;
import io.fairbuzz.protocol.player.ServerMessage;
import io.fairbuzz.protocol.player.ServerMessage.TopEntry;
import io.fairbuzz.protocol.show.ChoiceCount;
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
            top.add(new TopEntry(
                    entry.rank(),
                    entry.playerId(),
                    entry.reactionMicros(),
                    ruling.awaitsGrading() ? null : entry.correct(),
                    null));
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
                summary.closeReason() == null ? null : getWireName(summary.closeReason()),
                convertShow(ruling.show()),
                convertReveal(ruling.reveal()),
                ruling.awaitsGrading());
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
                outcome.passed(),
                outcome.roomRank() > 0 ? outcome.roomRank() : null);
    }

    static ServerMessage convertNotice(OutcomeNotice notice, String recipientId) {
        TopEntry winner = convertWinner(notice.winner());
        return new ServerMessage.JudgedOutcome(
                notice.question(),
                notice.judgementCount(),
                notice.voided(),
                winner == null ? null : winner.playerId(),
                winner,
                notice.listDisqualified(recipientId),
                notice.correctPlayers() == null ? null : notice.correctPlayers().listPlayers(recipientId),
                notice.correctPlayers() == null ? null : notice.correctPlayers().revealedChoices());
    }

    /** Omits the recipient's score, and all entries after the first {@code topCount}. */
    static ServerMessage.Standings convertStandings(PrimaryMessage.Standings standings, int topCount) {
        StandingsSummary summary = standings.summary();
        return new ServerMessage.Standings(
                RoomIds.isShow(summary.roomId()) ? summary.roomId() : null,
                summary.question(),
                summary.judgementCount(),
                summary.playerCount(),
                standings.top().stream()
                        .limit(topCount)
                        .map(entry -> new ServerMessage.StandingsEntry(entry.rank(), entry.playerId(), entry.points()))
                        .toList(),
                null);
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

    private static ServerMessage.@Nullable ShowSummary convertShow(@Nullable ShowNotice show) {
        return show == null
                ? null
                : new ServerMessage.ShowSummary(
                        show.showId(),
                        show.question(),
                        show.correctCount() == ShowNotice.ABSENT ? null : show.correctCount(),
                        convertCounts(show.choiceCounts()),
                        show.roomRankedCount() == ShowNotice.ABSENT ? null : show.roomRankedCount());
    }

    private static ServerMessage.@Nullable Reveal convertReveal(@Nullable Reveal reveal) {
        return reveal == null
                ? null
                : new ServerMessage.Reveal(
                        reveal.correctChoices(), convertCounts(reveal.choiceCounts()), reveal.otherCount());
    }

    private static List<ChoiceCount> convertCounts(List<io.fairbuzz.core.model.ChoiceCount> counts) {
        return counts.stream()
                .map(listed -> new ChoiceCount(listed.choice(), listed.count()))
                .toList();
    }

    private static @Nullable TopEntry convertWinner(@Nullable RankingEntry entry) {
        return entry == null
                ? null
                : new TopEntry(entry.rank(), entry.playerId(), entry.reactionMicros(), entry.correct(), entry.choice());
    }
}
