package io.fairbuzz.loadtest.check;

import io.fairbuzz.loadtest.history.Interruption;
import io.fairbuzz.loadtest.history.PlayerRecord;
import io.fairbuzz.loadtest.history.RoundRecord;
import io.fairbuzz.loadtest.workload.Draws.Honesty;
import io.fairbuzz.protocol.host.RankingEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One player's part in one question. {@code entry} is null for a player outside the ranking. */
record PlayerRound(
        RuledQuestion question,
        PlayerRecord player,
        RoundRecord record,
        @Nullable RankingEntry entry) {
    private static final long RECONNECT_ALLOWANCE_MICROS = 8_200_000;

    /** A player whose welcome came after the question was sent may or may not have been seated for it. */
    boolean isCertainlySeated() {
        long sentAt = question.record().sentAt;
        return player.wasWelcomedBefore(sentAt)
                && player.interruptions.stream()
                        .noneMatch(interruption -> interruption.cause() == Interruption.Cause.ABSENCE
                                && interruption.computeOverlapMicros(sentAt, question.closedAt()) > 0);
    }

    boolean isExcluded() {
        return question.rules().excludedPlayers().contains(player.playerId);
    }

    boolean isAccepted() {
        return record.hasReceipt() || entry != null;
    }

    /** Returns whether the player sent nothing but one true answer or a pass. */
    boolean isHonest() {
        return getHonesty() == Honesty.HONEST
                && record.conflictingUs.isEmpty()
                && !record.forgedStamp
                && !record.alsoPassed;
    }

    @Nullable
    Honesty getHonesty() {
        return record.honesty != null ? record.honesty : player.honesty;
    }

    boolean isWithinLimits(long reactionMicros, long cutoffMicros) {
        return reactionMicros >= question.rules().minReactionMicros()
                && reactionMicros <= cutoffMicros
                && !isExcluded();
    }

    boolean hasFlag(String flag) {
        return entry != null && entry.flags().contains(flag);
    }

    /** Returns an upper bound on the round trip that the server can have observed. Requires a reply. */
    long computeReplyIntervalMicros() {
        // The prompt bounds the start because the host may be on another machine, whose clock differs.
        return record.replyReadAt - Math.min(question.record().sentAt, record.promptReadAt - record.elapsedUs);
    }

    /** Returns for how much of the last reconnect allowance before the ruling the generator held the player's dials. */
    long computeDialLagMicros() {
        return player.sumDialWaitMicros(question.closedAt() - RECONNECT_ALLOWANCE_MICROS, question.closedAt());
    }

    String describeFailure(String text) {
        return ("room %s question %d player %s (%s, %s, %d connections): %s; reported_us=%d true_us=%d reply=%s status=%s"
                        + " close_reason=%s injected_us=%d+%d generator_lag_us=%d+%d dial_lag_us=%d;"
                        + " ms after the question: prompt read %s, answer written %s,"
                        + " reply read %s, room's first ruling %s, interruptions %s")
                .formatted(
                        question.room().roomId,
                        question.record().round,
                        player.playerId,
                        player.link,
                        getHonesty(),
                        player.connectionCount,
                        text,
                        record.reportedUs,
                        record.trueReactionUs,
                        record.reply,
                        record.status,
                        question.ruling().closeReason(),
                        record.promptDelayUs,
                        record.uplinkDelayUs,
                        record.promptReadLagUs,
                        record.writeLagUs,
                        computeDialLagMicros(),
                        formatTime(record.promptReadAt),
                        formatTime(record.writtenAt),
                        formatTime(record.replyReadAt),
                        formatTime(question.closedAt()),
                        describeInterruptions());
    }

    private List<String> describeInterruptions() {
        return player.interruptions.stream()
                .filter(interruption ->
                        interruption.computeOverlapMicros(question.record().sentAt, question.closedAt()) > 0)
                .map(interruption -> interruption.cause() + " " + formatTime(interruption.startAt()) + " to "
                        + formatTime(interruption.endAt()))
                .toList();
    }

    private String formatTime(long time) {
        return time == 0 ? "never" : String.valueOf((time - question.record().sentAt) / 1000);
    }
}
