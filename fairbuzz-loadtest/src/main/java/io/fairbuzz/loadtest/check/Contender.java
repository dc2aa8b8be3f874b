package io.fairbuzz.loadtest.check;

import io.fairbuzz.loadtest.history.JudgementHistory.UnrankedAnswer;
import io.fairbuzz.loadtest.history.PlayerRecord;
import io.fairbuzz.loadtest.history.RoomHistory;
import io.fairbuzz.loadtest.history.RoundRecord;
import io.fairbuzz.loadtest.workload.QuestionRules;
import io.fairbuzz.protocol.host.Ruling;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** An accepted answer with a qualifying choice. */
record Contender(String playerId, long reactionUs) {
    /** Returns the ranked ones, and then those past the cutoff that a player or the host was told were accepted. */
    static List<Contender> listContenders(RoomHistory room, Ruling ruling, QuestionRules rules) {
        List<Contender> unranked = new ArrayList<>();
        for (PlayerRecord player : room.players) {
            RoundRecord record = player.findRound(ruling.question());
            if (record != null) {
                long reactionUs = findAcceptedUs(room, player, record);
                if (reactionUs > ruling.cutoffUs() && rules.isQualifying(record.choice)) {
                    unranked.add(new Contender(player.playerId, reactionUs));
                }
            }
        }
        unranked.sort(createOrder(ruling));
        Stream<Contender> ranked = ruling.ranking().stream()
                .filter(entry -> rules.isQualifying(entry.choice()))
                .map(entry -> new Contender(entry.playerId(), entry.reactionUs()));
        return Stream.concat(ranked, unranked.stream()).toList();
    }

    /** Returns -1 if nothing shows that the answer was accepted. A player can leave before any reply, and still succeed a winner. */
    private static long findAcceptedUs(RoomHistory room, PlayerRecord player, RoundRecord record) {
        if (record.hasReceipt()) {
            return record.acceptedUs;
        } else if ("unranked".equals(record.status)) {
            return record.rankedUs;
        }
        boolean leftBeforeReply =
                player.leftAt > 0 && record.writtenAt > 0 && record.reply == null && record.status == null;
        boolean isAccepted = room.judgements != null
                && room.judgements.unrankedAnswers.contains(new UnrankedAnswer(record.round, player.playerId));
        return record.answered && leftBeforeReply && isAccepted ? record.reportedUs : -1;
    }

    static Comparator<Contender> createOrder(Ruling ruling) {
        return Comparator.comparingLong(Contender::reactionUs)
                .thenComparing(
                        contender -> RulingChecker.computeTieBreaker(ruling, contender.playerId()),
                        Arrays::compareUnsigned);
    }
}
