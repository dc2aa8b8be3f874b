package io.fairbuzz.loadtest.check;

import io.fairbuzz.loadtest.check.Findings.Counter;
import io.fairbuzz.loadtest.history.PlayerRecord;
import io.fairbuzz.loadtest.history.QuestionRecord;
import io.fairbuzz.loadtest.history.RoomHistory;
import io.fairbuzz.loadtest.history.RoundRecord;
import io.fairbuzz.loadtest.workload.Draws.Honesty;
import io.fairbuzz.loadtest.workload.QuestionRules;
import io.fairbuzz.protocol.host.RankingEntry;
import io.fairbuzz.protocol.host.Ruling;
import io.fairbuzz.protocol.player.ServerMessage.TopEntry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Compares what each player of a room sent and received for one question with the stored ruling. */
final class AnswerChecker {
    private static final int TOP_SIZE = 10;
    private static final long ROUND_TRIP_TOLERANCE_MICROS = 20_000;

    /** A player who leaves is owed the frames of the rulings that others had read this much earlier. */
    private static final long DELIVERY_GRACE_MICROS = 10_000_000;

    private final RoomHistory room;
    private final QuestionRecord question;
    private final Ruling ruling;
    private final QuestionRules rules;
    private final Findings findings;
    private final long closedAt;
    private final long expectedFingerprint;

    AnswerChecker(RoomHistory room, QuestionRecord question, Ruling ruling, QuestionRules rules, Findings findings) {
        this.room = room;
        this.question = question;
        this.ruling = ruling;
        this.rules = rules;
        this.findings = findings;
        long firstReadAt = room.findFirstRulingReadAt(question.round);
        this.closedAt = firstReadAt != 0
                ? firstReadAt
                : question.openedAt + rules.windowMicros() + InjectedDelay.MAX_LINK_DELAY_MICROS;
        List<TopEntry> top = ruling.ranking().stream()
                .limit(TOP_SIZE)
                .map(entry -> new TopEntry(entry.rank(), entry.playerId(), entry.reactionUs()))
                .toList();
        this.expectedFingerprint =
                RoundRecord.computeFingerprint(ruling.digest(), ruling.winner(), ruling.rankedCount(), top);
    }

    void checkPlayers() {
        Map<String, RankingEntry> entries = new HashMap<>();
        ruling.ranking().forEach(entry -> entries.putIfAbsent(entry.playerId(), entry));
        RankingEntry winner = entries.get(ruling.winner());
        boolean hasWrongWinner = false;
        for (PlayerRecord player : room.players) {
            RoundRecord record = Objects.requireNonNullElseGet(player.findRound(question.round), RoundRecord::new);
            PlayerRound round = new PlayerRound(player, record, entries.remove(player.playerId));
            round.checkDeliveries();
            round.checkReply();
            round.checkRulingFrame();
            round.countOutcome();
            if (!hasWrongWinner
                    && (winner == null || record.reportedUs < winner.reactionUs())
                    && rules.isQualifying(record.choice)
                    && round.isEligible()) {
                hasWrongWinner = true;
                findings.wrongWinnerCount++;
                findings.addExample("wrong_winner", round.describeFailure("lost to " + winner));
            }
        }
        for (RankingEntry entry : entries.values()) {
            findings.addViolation(
                    Violation.INVALID_ANSWER_ACCEPTED,
                    "room " + room.roomId + " question " + question.round + ": unknown player in " + entry);
        }
    }

    /** One player's part in the question. */
    private final class PlayerRound {
        private final PlayerRecord player;
        private final RoundRecord record;
        private final @Nullable RankingEntry entry;

        /** A player whose welcome came after the question was sent may or may not have been seated for it. */
        private final boolean certainlySeated;

        PlayerRound(PlayerRecord player, RoundRecord record, @Nullable RankingEntry entry) {
            this.player = player;
            this.record = record;
            this.entry = entry;
            this.certainlySeated = player.wasWelcomedBefore(question.sentAt);
        }

        void checkDeliveries() {
            if (certainlySeated
                    && record.displayedAt != 0
                    && (record.elapsedUs != 0 || record.promptIneligible != isExcluded())) {
                addViolation(Violation.PROTOCOL_ERROR, "wrong elapsed_us or eligible in the prompt");
            }
            if (player.leftAt != 0
                    && player.lastConnectedAt < Math.max(closedAt, record.writtenAt) + DELIVERY_GRACE_MICROS
                    && !hadTimeToRejoin()) {
                return;
            }
            if (record.answered && record.reply == null) {
                addViolation(Violation.SILENT_DROP, "no reply");
            }
            if (!certainlySeated) {
                return;
            }
            if (record.promptReadAt == 0 && InjectedDelay.isTolerable(player, question.sentAt, closedAt, 0)) {
                addViolation(Violation.MISSING_DELIVERY, "no prompt");
            }
            if (record.rulingReadAt == 0 && !wasDisconnectedUntilNextRuling()) {
                addViolation(Violation.MISSING_DELIVERY, "no ruling");
            }
        }

        void checkReply() {
            if (record.replyInconsistent) {
                addViolation(Violation.INCONSISTENT_REPLY, "replies differ");
            }
            if (record.hasRefusal() && (entry != null || "unranked".equals(record.status))) {
                addViolation(Violation.ADDED_AFTER_REFUSAL, "accepted as " + entry);
            }
            boolean rankedAsSent = entry != null
                    && record.answered
                    && entry.reactionUs() == record.reportedUs
                    && Objects.equals(entry.choice(), record.choice);
            boolean unranked = record.status == null || record.status.equals("unranked");
            if (record.hasReceipt() && !(record.reportedUs <= ruling.cutoffUs() ? rankedAsSent : unranked)) {
                addViolation(Violation.RECEIPT_NOT_HONORED, "ranked as " + entry);
            } else if (entry != null && !rankedAsSent) {
                addViolation(Violation.INVALID_ANSWER_ACCEPTED, "did not send " + entry);
            } else if (isAccepted() && !isWithinLimits(rules.windowMicros())) {
                addViolation(Violation.INVALID_ANSWER_ACCEPTED, "outside the limits of the question");
            }
            if (record.hasReceipt() && isImpossible() && !mayBeUnverified()) {
                addViolation(Violation.IMPOSSIBLE_TIME_ACCEPTED, "exceeds the interval from question to reply");
            }
        }

        void checkRulingFrame() {
            if (record.lowestCutoffUs != null && record.lowestCutoffUs < ruling.cutoffUs()) {
                addViolation(Violation.WRONG_CUTOFF, "was told cutoff_us=" + record.lowestCutoffUs);
            }
            if (record.status == null) {
                return;
            }
            boolean ownEntryMatches = record.status.equals("ranked")
                    ? entry != null && entry.rank() == record.rank && entry.reactionUs() == record.rankedUs
                    : entry == null;
            if (record.rulingInconsistent || record.rulingFingerprint != expectedFingerprint || !ownEntryMatches) {
                addViolation(Violation.CHANGED_RULING, "the ruling frame differs from the stored ruling with " + entry);
            }
        }

        void countOutcome() {
            countIf(record.inputAt != 0, record.answered ? Counter.ANSWERS : Counter.PASSES);
            if (!record.answered) {
                return;
            }
            boolean flagged = hasFlag("unexplained_delay");
            boolean underReported = player.honesty == Honesty.UNDER_REPORT || player.honesty == Honesty.INFLATE_RTT;
            countIf(isHonest(), Counter.HONEST_ANSWERS);
            countIf(isEligible(), Counter.ELIGIBLE_ANSWERS);
            countIf(isHonest() && record.hasRefusal(), Counter.HONEST_REFUSED);
            countIf(isHonest() && flagged, Counter.HONEST_FLAGGED);
            countIf(underReported && isAccepted(), Counter.UNDER_REPORT_ACCEPTED);
            countIf(underReported && flagged, Counter.UNDER_REPORT_FLAGGED);
            countIf(player.honesty == Honesty.OVER_REPORT && isAccepted(), Counter.OVER_REPORT_ACCEPTED);
            countIf(hasFlag("unverified_round_trip"), Counter.UNVERIFIED_ROUND_TRIP);
            if (record.hasRefusal()) {
                findings.refusalCounts.merge(record.reply, 1L, Long::sum);
                if (isEligible()) {
                    findings.addCount(player.link, Counter.ELIGIBLE_REFUSED, 1);
                    findings.addExample("eligible_refused", describeFailure("refused"));
                } else {
                    countIf(isEligibleWithLag(0), Counter.REFUSED_AFTER_GENERATOR_LAG);
                }
            }
        }

        /** The server cannot tell the generator's lag from link delay, so it excuses the refusals that delay causes. */
        boolean isEligible() {
            boolean refusedForDelay = "late".equals(record.reply) || "excessive_delay".equals(record.reply);
            return isEligibleWithLag(
                    refusedForDelay
                            ? Math.max(0, record.promptReadLagUs - record.promptBackdateUs) + record.writeLagUs
                            : 0);
        }

        private boolean isEligibleWithLag(long lagMicros) {
            // The reply ends the interval because the first copy of the answer may have been lost with its connection.
            long endAt = record.replyReadAt != 0 ? record.replyReadAt : Long.MAX_VALUE;
            return isHonest()
                    && (record.reply != null || player.leftAt == 0)
                    && InjectedDelay.isTolerable(
                            player, question.sentAt, endAt, record.promptDelayUs + record.uplinkDelayUs + lagMicros);
        }

        String describeFailure(String text) {
            return ("room %s question %d player %s (%s, %s, %d connections): %s; reported_us=%d reply=%s status=%s"
                            + " injected_us=%d+%d generator_lag_us=%d+%d;"
                            + " ms after the question: prompt read %s, answer written %s,"
                            + " reply read %s, room's first ruling %s")
                    .formatted(
                            room.roomId,
                            question.round,
                            player.playerId,
                            player.link,
                            player.honesty,
                            player.connectionCount,
                            text,
                            record.reportedUs,
                            record.reply,
                            record.status,
                            record.promptDelayUs,
                            record.uplinkDelayUs,
                            record.promptReadLagUs,
                            record.writeLagUs,
                            formatTime(record.promptReadAt),
                            formatTime(record.writtenAt),
                            formatTime(record.replyReadAt),
                            formatTime(closedAt));
        }

        /** Returns whether the room played a whole later question while the player was reconnecting, long before they left. */
        private boolean hadTimeToRejoin() {
            return room.questions.stream()
                    .filter(later -> later.round > question.round
                            && later.sentAt > player.lastConnectedAt
                            && later.sentAt < player.leftAt)
                    .mapToLong(later -> room.findFirstRulingReadAt(later.round))
                    .anyMatch(readAt -> readAt != 0 && readAt + DELIVERY_GRACE_MICROS < player.leftAt);
        }

        /** A join is followed by the latest ruling only, so a long interruption can skip one. */
        private boolean wasDisconnectedUntilNextRuling() {
            return room.questions.stream()
                    .filter(next -> next.round == question.round + 1)
                    .anyMatch(next -> player.interruptions.stream()
                            .anyMatch(interruption ->
                                    interruption.startAt() < next.openedAt && interruption.endAt() > next.sentAt));
        }

        private boolean isImpossible() {
            // The prompt bounds the start because the host may be on another machine, whose clock differs.
            long intervalMicros =
                    record.replyReadAt - Math.min(question.sentAt, record.promptReadAt - record.elapsedUs);
            return record.reportedUs > intervalMicros + ROUND_TRIP_TOLERANCE_MICROS + intervalMicros / 1000;
        }

        /** The flags of an answer past a fallen cutoff are not in the ruling. */
        private boolean mayBeUnverified() {
            return hasFlag("unverified_round_trip") || (entry == null && player.connectionCount > 1);
        }

        private boolean isHonest() {
            return player.honesty == Honesty.HONEST
                    && isWithinLimits(ruling.cutoffUs())
                    && (certainlySeated || !"not_eligible".equals(record.reply));
        }

        private boolean isWithinLimits(long cutoffMicros) {
            return record.answered
                    && record.reportedUs >= rules.minReactionMicros()
                    && record.reportedUs <= cutoffMicros
                    && !isExcluded();
        }

        private boolean isExcluded() {
            return rules.excludedPlayers().contains(player.playerId);
        }

        private boolean isAccepted() {
            return record.hasReceipt() || entry != null;
        }

        private boolean hasFlag(String flag) {
            return entry != null && entry.flags().contains(flag);
        }

        private void countIf(boolean condition, Counter counter) {
            if (condition) {
                findings.addCount(player.link, counter, 1);
            }
        }

        private void addViolation(Violation kind, String text) {
            findings.addViolation(kind, describeFailure(text));
        }

        private String formatTime(long time) {
            return time == 0 ? "never" : String.valueOf((time - question.sentAt) / 1000);
        }
    }
}
