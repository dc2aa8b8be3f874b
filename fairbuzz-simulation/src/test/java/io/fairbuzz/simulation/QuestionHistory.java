package io.fairbuzz.simulation;

import io.fairbuzz.core.codec.Sha256;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.RankingEntry;
import java.util.Comparator;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What clients have seen of one question's ruling. */
final class QuestionHistory {
    final RoomHistory room;
    final Simulator simulator;
    final int number;
    final QuestionSettings settings;
    final Map<String, AnswerHistory> answers = new LinkedHashMap<>();

    /** When the host first asked to open the question. */
    final long requestedAt;

    /** When any client first saw the ruling. */
    long ruledAt = Simulator.NEVER;

    /** Null until the host has read the ruling. */
    HostReply.RulingPage page;

    private String digest;

    QuestionHistory(RoomHistory room, int number, QuestionSettings settings) {
        this.room = room;
        this.number = number;
        this.settings = settings;
        simulator = room.cluster.simulator;
        requestedAt = simulator.getTime();
        for (PlayerHistory player : room.players) {
            answers.put(player.id, new AnswerHistory(this, player, Intent.drawIntent(simulator, settings)));
        }
    }

    HostRequest createRulingRequest() {
        return new HostRequest.GetRuling(room.id, number, 0, Integer.MAX_VALUE, 0);
    }

    /** Returns the faults that may have affected this question. */
    List<Fault> listFaults() {
        return room.faults.stream()
                .filter(fault -> fault.overlapsInterval(requestedAt - Fault.RECOVERY_MICROS, ruledAt))
                .toList();
    }

    boolean isRulingCommitted() {
        return room.cluster.logMonitor.getLastRuledQuestion(room.id) >= number;
    }

    void recordDigest(String seenDigest) {
        digest = Check.P1_RULING_NEVER_CHANGES.requireUnchanged(this, digest, seenDigest);
        Check.P1_RULING_IS_COMMITTED_BEFORE_SHOWN.require(isRulingCommitted(), this::toString);
        ruledAt = Math.min(ruledAt, simulator.getTime());
    }

    void recordPage(HostReply.RulingPage seenPage) {
        recordDigest(seenPage.summary().digest());
        boolean first = page == null;
        page = Check.P1_RULING_NEVER_CHANGES.requireUnchanged(this, page, seenPage);
        if (first) {
            simulator.incrementCounter("ruling.total");
            checkOrder();
            checkCutoffAndWinner();
            for (AnswerHistory answer : answers.values()) {
                VerdictChecker.checkAgainstRuling(answer);
                FairnessChecker.checkAnswerCounted(answer);
            }
        }
    }

    @Override
    public String toString() {
        return "room=" + room.id + " question=" + number;
    }

    private void checkOrder() {
        List<RankingEntry> expectedRanking = page.entries().stream()
                .sorted(Comparator.comparingLong(RankingEntry::reactionMicros).thenComparing(this::computeTieBreaker))
                .toList();
        Check.P2_RANKING_IS_ORDERED.requireEqual(this, expectedRanking, page.entries());
        Set<String> playerIds = new HashSet<>();
        for (RankingEntry entry : page.entries()) {
            Check.P4_ANSWER_COUNTS_ONCE.require(
                    answers.containsKey(entry.playerId()) && playerIds.add(entry.playerId()), page::toString);
            Check.P2_RANKING_IS_ORDERED.requireEqual(this, playerIds.size(), entry.rank());
        }
        Check.P2_RANKING_IS_ORDERED.requireEqual(
                this, playerIds.size(), page.summary().rankedCount());
    }

    private String computeTieBreaker(RankingEntry entry) {
        simulator.incrementCounter("ruling.tie_breaker");
        return HexFormat.of().formatHex(Sha256.hashText(room.id + ":" + number + ":" + entry.playerId()));
    }

    private void checkCutoffAndWinner() {
        List<RankingEntry> qualifying = page.entries().stream()
                .filter(entry -> settings.correctChoices() == null
                        || settings.correctChoices().contains(entry.choice()))
                .toList();
        long expectedCutoffMicros = settings.answerWindowMicros();
        QuestionSettings.CloseAfter closeAfter = settings.closeAfter();
        if (closeAfter != null && qualifying.size() >= closeAfter.answerCount()) {
            simulator.incrementCounter("ruling.buzzer_cutoff");
            long reactionMicros = qualifying.get(closeAfter.answerCount() - 1).reactionMicros();
            expectedCutoffMicros = Math.min(expectedCutoffMicros, reactionMicros + closeAfter.trailingMicros());
        }
        Check check = Check.P2_CUTOFF_AND_WINNER_FOLLOW_FROM_RANKING;
        check.requireEqual(this, expectedCutoffMicros, page.summary().cutoffMicros());
        check.requireEqual(
                this,
                qualifying.isEmpty() ? null : qualifying.getFirst().playerId(),
                page.summary().winner());
        check.require(
                page.entries().isEmpty() || page.entries().getLast().reactionMicros() <= expectedCutoffMicros,
                page::toString);
    }
}
