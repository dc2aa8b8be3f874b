package io.fairbuzz.cli.demo;

import io.fairbuzz.protocol.host.Ruling;
import io.fairbuzz.protocol.host.RulingDigest;
import io.fairbuzz.protocol.player.ServerMessage;
import io.fairbuzz.protocol.player.ServerMessage.TopEntry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * A question whose answers are planned, so that its ranking is known in advance. The honest reactions are distinct,
 * and every other answer reports an impossible time.
 *
 * @param openedMicros when the host sent the question, on the player client's clock
 */
public record ScriptedQuestion(int number, long openedMicros, List<PlayerHistory> histories) {
    public PlayerHistory getHistory(String playerId) {
        return histories.stream()
                .filter(history -> history.profile.playerId().equals(playerId))
                .findFirst()
                .orElseThrow();
    }

    /** Compares {@code ruling} and every recorded frame with the plans, and describes each difference. */
    public List<String> findViolations(Ruling ruling) {
        List<String> violations = new ArrayList<>();
        List<TopEntry> expectedRanking = new ArrayList<>();
        for (PlayerHistory history : histories.stream()
                .sorted(Comparator.comparingInt(entry -> entry.plan.reactionMs()))
                .toList()) {
            long reactionMicros = history.plan.reactionMs() * 1000L;
            boolean isHonest = history.plan.isHonest();
            if (isHonest) {
                expectedRanking.add(
                        new TopEntry(expectedRanking.size() + 1, history.profile.playerId(), reactionMicros));
            }
            boolean repliesMatch = history.replies.stream()
                    .allMatch(reply -> isHonest
                            ? reply.equals(new ServerMessage.Receipt(number, reactionMicros))
                            : reply instanceof ServerMessage.Refusal refusal
                                    && refusal.reason().equals("exceeds_round_trip"));
            boolean rulingsMatch = history.rulings.stream().distinct().count() == 1
                    && history.rulings.getFirst().digest().equals(ruling.digest())
                    && history.rulings.getFirst().you().status().equals(isHonest ? "ranked" : "refused");
            if (!history.hasReply() || !repliesMatch || !rulingsMatch) {
                violations.add("question " + number + " has digest " + ruling.digest() + ", but " + history);
            }
        }
        List<TopEntry> ranking = ruling.ranking().stream()
                .map(entry -> new TopEntry(entry.rank(), entry.playerId(), entry.reactionUs()))
                .toList();
        if (!ranking.equals(expectedRanking)) {
            violations.add("question " + number + " ranks " + ranking + ", expected " + expectedRanking);
        }
        if (!ruling.digest().equals(RulingDigest.computeDigest(ruling))) {
            violations.add("the digest of question " + number + " does not match its ranking");
        }
        return violations;
    }
}
