package io.fairbuzz.loadtest.check;

import io.fairbuzz.loadtest.history.PlayerRecord;
import io.fairbuzz.loadtest.history.QuestionRecord;
import io.fairbuzz.loadtest.history.RoomHistory;
import io.fairbuzz.loadtest.history.RoundRecord;
import io.fairbuzz.loadtest.workload.QuestionRules;
import io.fairbuzz.protocol.host.Ruling;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;

/**
 * A question and its stored ruling.
 *
 * @param promptedAt when the question was first known to be open; an overloaded server opens it late
 * @param closedAt when a client first read the ruling
 */
record RuledQuestion(
        RoomHistory room, QuestionRecord record, Ruling ruling, QuestionRules rules, long promptedAt, long closedAt) {
    private static final long MIN_WALL_TIME_LIMIT_MICROS = 60_000_000;
    private static final long MAX_VERIFIED_DEFICIT_MICROS = 50_000;

    static RuledQuestion of(RoomHistory room, QuestionRecord record, Ruling ruling, QuestionRules rules) {
        long promptedAt = findFirstPromptTime(room, record.round, record.openedAt);
        long closedAt = LongStream.of(record.ruledAt, room.findFirstRulingReadAt(record.round))
                .filter(readAt -> readAt != 0)
                .min()
                .orElseGet(() -> estimateCloseTime(room, record, ruling, rules));
        // The reply to the opening can follow the ruling.
        promptedAt = Math.min(promptedAt, closedAt - 1);
        return new RuledQuestion(room, record, ruling, rules, Math.max(record.sentAt, promptedAt), closedAt);
    }

    /** For a ruling that nobody read during the run. The opening of the next question is then the only proof of an early limit. */
    private static long estimateCloseTime(RoomHistory room, QuestionRecord record, Ruling ruling, QuestionRules rules) {
        if (!"time_limit".equals(ruling.closeReason())) {
            return record.openedAt + rules.windowMicros() + room.maxLinkDelayUs;
        }
        return room.questions.stream()
                .filter(later -> later.round > record.round && later.openedAt != 0)
                .mapToLong(later -> later.openedAt)
                .reduce(record.sentAt + MIN_WALL_TIME_LIMIT_MICROS, Math::min);
    }

    private static long findFirstPromptTime(RoomHistory room, int question, long maxTime) {
        return room.players.stream()
                .map(player -> player.findRound(question))
                .mapToLong(round -> round == null ? 0 : round.promptReadAt)
                .filter(readAt -> readAt != 0)
                .reduce(maxTime, Math::min);
    }

    /** A report that comes too early does not count. */
    boolean reportsWallTimeLimit() {
        return "time_limit".equals(ruling.closeReason()) && closedAt - record.sentAt >= MIN_WALL_TIME_LIMIT_MICROS;
    }

    /** Returns whether {@code winner} beats {@code rivals} even if a second token showed them the room's first prompt. */
    boolean isProvenWin(RoundRecord winner, List<Contender> rivals) {
        // The clocks of several workers differ by an unknown offset.
        long sinceFirstPromptMicros =
                room.merged ? 0 : winner.inputAt - findFirstPromptTime(room, record.round, winner.inputAt);
        long deficitMicros = Math.max(winner.trueReactionUs, sinceFirstPromptMicros) - findRivalReactionMicros(rivals);
        return deficitMicros <= MAX_VERIFIED_DEFICIT_MICROS && !reportsWallTimeLimit();
    }

    /** Returns the reaction time of the first of {@code rivals}, at most the earliest at which any player was told to pass. */
    long findRivalReactionMicros(List<Contender> rivals) {
        long micros =
                rivals.isEmpty() ? rules.windowMicros() : rivals.getFirst().reactionUs();
        for (PlayerRecord player : room.players) {
            RoundRecord round = player.findRound(record.round);
            if (round != null && round.lowestCutoffUs != null) {
                micros = Math.min(micros, round.lowestCutoffUs);
            }
        }
        return micros;
    }

    /** Returns the longest reaction time that the room is known to have awaited. */
    long getAwaitedMicros() {
        return Math.max(ruling.cutoffUs(), record.collectionLimitUs);
    }

    List<Contender> listContenders() {
        return reportsWallTimeLimit() ? List.of() : Contender.listContenders(room, ruling, rules);
    }

    /** Returns the qualifying answers of a ruling without a ranking. {@code includesUnknown} adds those without a reply or a ruling frame. */
    List<Contender> listAcceptedAnswers(boolean includesUnknown) {
        List<Contender> accepted = new ArrayList<>();
        for (PlayerRecord player : room.players) {
            RoundRecord round = player.findRound(record.round);
            if (round == null || !rules.isQualifying(round.choice)) {
                continue;
            }
            if (round.hasReceipt() || "unranked".equals(round.status)) {
                accepted.add(new Contender(player.playerId, round.hasReceipt() ? round.acceptedUs : round.rankedUs));
            } else if (includesUnknown && round.answered && round.reply == null && round.status == null) {
                long minMicros = round.conflictingUs.stream().reduce(round.reportedUs, Math::min);
                accepted.add(new Contender(player.playerId, minMicros));
            }
        }
        return accepted;
    }

    boolean isWinnerVerified() {
        return Objects.equals(ruling.winnerVerified(), true);
    }
}
