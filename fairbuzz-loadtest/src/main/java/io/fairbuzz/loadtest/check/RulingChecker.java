package io.fairbuzz.loadtest.check;

import io.fairbuzz.loadtest.workload.QuestionRules;
import io.fairbuzz.protocol.host.RankingEntry;
import io.fairbuzz.protocol.host.Ruling;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/** Checks a ruling against its question: order, ranks, duplicates, winner and cutoff. */
final class RulingChecker {
    private RulingChecker() {}

    static void checkRuling(RuledQuestion question, BiConsumer<Violation, String> violations) {
        Ruling ruling = question.ruling();
        QuestionRules rules = question.rules();
        List<RankingEntry> ranking = ruling.ranking();
        Comparator<RankingEntry> order = Comparator.comparingLong(RankingEntry::reactionUs)
                .thenComparing(entry -> computeTieBreaker(ruling, entry.playerId()), Arrays::compareUnsigned);
        Set<String> playerIds = new HashSet<>();
        for (int index = 0; index < ranking.size(); index++) {
            RankingEntry entry = ranking.get(index);
            if (!playerIds.add(entry.playerId())) {
                violations.accept(Violation.COUNTED_TWICE, "second entry " + entry);
            }
            Boolean expectedCorrect = rules.correctChoices() == null ? null : rules.isQualifying(entry.choice());
            if (entry.rank() != index + 1
                    || !Objects.equals(entry.correct(), expectedCorrect)
                    || (index > 0 && order.compare(ranking.get(index - 1), entry) > 0)) {
                violations.accept(Violation.WRONG_ORDER, "index " + index + " holds " + entry);
            }
        }
        List<RankingEntry> qualifying = ranking.stream()
                .filter(entry -> rules.isQualifying(entry.choice()))
                .toList();
        String expectedWinner =
                qualifying.isEmpty() ? null : qualifying.getFirst().playerId();
        if (!Objects.equals(ruling.winner(), expectedWinner) || ruling.rankedCount() != ranking.size()) {
            violations.accept(
                    Violation.WRONG_ORDER,
                    "winner=%s ranked_count=%d, expected %s and %d"
                            .formatted(ruling.winner(), ruling.rankedCount(), expectedWinner, ranking.size()));
        }
        if (ruling.winner() == null && question.isWinnerVerified()) {
            violations.accept(Violation.WRONGLY_VERIFIED_WINNER, "winner_verified is true, but winner is null");
        }
        if (question.isWinnerVerified()
                && ("closed_by_host".equals(ruling.closeReason()) || "unconfirmed".equals(ruling.closeReason()))) {
            violations.accept(
                    Violation.WRONGLY_VERIFIED_WINNER,
                    "winner_verified is true, but close_reason is " + ruling.closeReason());
        }
        if (!question.reportsWallTimeLimit()) {
            List<Contender> ranked = qualifying.stream()
                    .map(entry -> new Contender(entry.playerId(), entry.reactionUs()))
                    .toList();
            checkCutoff(question, ranked, ranked, violations);
        } else if (ranking.isEmpty()) {
            checkCutoff(question, question.listAcceptedAnswers(false), question.listAcceptedAnswers(true), violations);
        } else {
            violations.accept(Violation.WRONG_ORDER, "close_reason is time_limit, but ranked_count=" + ranking.size());
        }
    }

    /** {@code possiblyAccepted} includes {@code accepted}. */
    private static void checkCutoff(
            RuledQuestion question,
            List<Contender> accepted,
            List<Contender> possiblyAccepted,
            BiConsumer<Violation, String> violations) {
        Ruling ruling = question.ruling();
        QuestionRules rules = question.rules();
        List<RankingEntry> ranking = ruling.ranking();
        // An answer that raced its player's disqualification may or may not lower the cutoff.
        long expectedCutoffMicros = computeCutoffMicros(
                rules, possiblyAccepted, playerId -> answeredAfterDisqualification(question, playerId));
        long maxCutoffMicros =
                computeCutoffMicros(rules, accepted, question.record().earlyDisqualifications::containsKey);
        if (ruling.cutoffUs() < expectedCutoffMicros || ruling.cutoffUs() > maxCutoffMicros) {
            violations.accept(
                    Violation.WRONG_CUTOFF, "cutoff_us=" + ruling.cutoffUs() + ", expected " + expectedCutoffMicros);
        } else if (!ranking.isEmpty() && ranking.getLast().reactionUs() > ruling.cutoffUs()) {
            violations.accept(Violation.WRONG_CUTOFF, ranking.getLast() + " is past cutoff_us=" + ruling.cutoffUs());
        }
    }

    private static boolean answeredAfterDisqualification(RuledQuestion question, String playerId) {
        Long disqualifiedAt = question.record().earlyDisqualifications.get(playerId);
        return disqualifiedAt != null
                && question.room().players.stream()
                        .filter(player -> player.playerId.equals(playerId))
                        .map(player -> player.findRound(question.record().round))
                        .anyMatch(record -> record != null && record.inputAt > disqualifiedAt);
    }

    private static long computeCutoffMicros(QuestionRules rules, List<Contender> entries, Predicate<String> isIgnored) {
        List<Contender> qualifying = entries.stream()
                .filter(entry -> !isIgnored.test(entry.playerId()))
                .sorted(Comparator.comparingLong(Contender::reactionUs))
                .toList();
        QuestionRules.CloseAfter closeAfter = rules.closeAfter();
        if (closeAfter == null || qualifying.size() < closeAfter.answerCount()) {
            return rules.windowMicros();
        }
        long reactionMicros = qualifying.get(closeAfter.answerCount() - 1).reactionUs();
        return Math.min(rules.windowMicros(), reactionMicros + closeAfter.trailingMicros());
    }

    static byte[] computeTieBreaker(Ruling ruling, String playerId) {
        String text = ruling.roomId() + ":" + ruling.question() + ":" + playerId;
        try {
            return MessageDigest.getInstance("SHA-256").digest(text.getBytes(StandardCharsets.UTF_8));
        } catch (NoSuchAlgorithmException exception) {
            throw new IllegalStateException(exception);
        }
    }
}
