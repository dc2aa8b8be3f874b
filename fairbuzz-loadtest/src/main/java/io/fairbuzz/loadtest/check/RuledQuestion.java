package io.fairbuzz.loadtest.check;

import io.fairbuzz.loadtest.history.PlayerRecord;
import io.fairbuzz.loadtest.history.QuestionRecord;
import io.fairbuzz.loadtest.history.RoomHistory;
import io.fairbuzz.loadtest.history.RoundRecord;
import io.fairbuzz.loadtest.workload.QuestionRules;
import io.fairbuzz.protocol.host.Ruling;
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

    static RuledQuestion of(RoomHistory room, QuestionRecord record, Ruling ruling, QuestionRules rules) {
        long promptedAt = room.players.stream()
                .map(player -> player.findRound(record.round))
                .mapToLong(round -> round == null ? 0 : round.promptReadAt)
                .filter(readAt -> readAt != 0)
                .reduce(record.openedAt, Math::min);
        long closedAt = LongStream.of(record.ruledAt, room.findFirstRulingReadAt(record.round))
                .filter(readAt -> readAt != 0)
                .min()
                .orElse(record.openedAt + rules.windowMicros() + room.maxLinkDelayUs);
        return new RuledQuestion(room, record, ruling, rules, Math.max(record.sentAt, promptedAt), closedAt);
    }

    /** A report that comes too early does not count. */
    boolean reportsWallTimeLimit() {
        return "time_limit".equals(ruling.closeReason()) && closedAt - record.sentAt >= MIN_WALL_TIME_LIMIT_MICROS;
    }

    /**
     * Returns the reaction time that the first of {@code contenders} has to beat: the second's, or the earliest at which
     * any player was told to pass.
     */
    long findRivalReactionMicros(List<Contender> contenders) {
        long micros = contenders.size() > 1 ? contenders.get(1).reactionUs() : rules.windowMicros();
        for (PlayerRecord player : room.players) {
            RoundRecord round = player.findRound(record.round);
            if (round != null && round.lowestCutoffUs != null) {
                micros = Math.min(micros, round.lowestCutoffUs);
            }
        }
        return micros;
    }

    List<Contender> listContenders() {
        return Contender.listContenders(room, ruling, rules);
    }

    boolean isWinnerVerified() {
        return Objects.equals(ruling.winnerVerified(), true);
    }
}
