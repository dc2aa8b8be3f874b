package io.fairbuzz.loadtest.check;

import io.fairbuzz.loadtest.history.PlayerRecord;
import io.fairbuzz.loadtest.history.RoundRecord;

/** Checks that a player got the prompt, a reply and the ruling. */
record DeliveryChecker(RuledQuestion question, Findings findings) {
    /** A player who leaves is owed the frames of the rulings that others had read this much earlier. */
    private static final long DELIVERY_GRACE_MICROS = 10_000_000;

    void checkPlayer(PlayerRound round) {
        PlayerRecord player = round.player();
        RoundRecord record = round.record();
        boolean seated = round.isCertainlySeated();
        if (seated
                && record.displayedAt != 0
                && ((record.elapsedUs != 0 && !record.newSession) || record.promptIneligible != round.isExcluded())) {
            findings.addViolation(
                    Violation.PROTOCOL_ERROR, round.describeFailure("wrong elapsed_us or eligible in the prompt"));
        }
        if (player.leftAt != 0
                && player.lastConnectedAt < Math.max(question.closedAt(), record.writtenAt) + DELIVERY_GRACE_MICROS
                && !hadTimeToRejoin(player)) {
            return;
        }
        if (record.answered && record.reply == null && !record.replyAbandoned) {
            findings.addViolation(Violation.SILENT_DROP, round.describeFailure("no reply"));
        }
        if (seated
                && record.promptReadAt == 0
                && !record.newSession
                && !mayMissPrompt(round)
                && !question.reportsWallTimeLimit()
                && LinkEligibility.isEligible(round, question.closedAt(), round.record().promptDelayUs)) {
            findings.addViolation(Violation.MISSING_DELIVERY, round.describeFailure("no prompt"));
        }
        if (seated && record.rulingReadAt == 0 && !wasDisconnectedUntilNextRuling(player)) {
            findings.addViolation(Violation.MISSING_DELIVERY, round.describeFailure("no ruling"));
        }
    }

    /** A room does not wait for an excluded player, who then gets the prompt as a recap, or misses the ruling too. */
    private static boolean mayMissPrompt(PlayerRound round) {
        return round.isExcluded() && (round.record().recapRead || round.record().rulingReadAt == 0);
    }

    private static boolean wasInterrupted(PlayerRecord player, long fromAt, long toAt) {
        return player.interruptions.stream()
                .anyMatch(interruption -> interruption.computeOverlapMicros(fromAt, toAt) > 0);
    }

    /** Returns whether the room played a whole later question while the player was reconnecting, long before they left. */
    private boolean hadTimeToRejoin(PlayerRecord player) {
        return question.room().questions.stream()
                .filter(later -> later.round > question.record().round
                        && later.sentAt > player.lastConnectedAt
                        && later.sentAt < player.leftAt)
                .mapToLong(later -> question.room().findFirstRulingReadAt(later.round))
                .anyMatch(readAt -> readAt != 0 && readAt + DELIVERY_GRACE_MICROS < player.leftAt);
    }

    /** A join is followed by the latest ruling only, so a long interruption can skip one. */
    private boolean wasDisconnectedUntilNextRuling(PlayerRecord player) {
        return question.room().questions.stream()
                .filter(next -> next.round == question.record().round + 1)
                .anyMatch(next -> wasInterrupted(player, next.sentAt, next.openedAt));
    }
}
