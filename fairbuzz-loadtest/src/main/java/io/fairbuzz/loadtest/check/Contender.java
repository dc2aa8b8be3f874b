package io.fairbuzz.loadtest.check;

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
    /** Returns the ranked ones, and then those past the cutoff whose players were told that they were accepted. */
    static List<Contender> listContenders(RoomHistory room, Ruling ruling, QuestionRules rules) {
        List<Contender> unranked = new ArrayList<>();
        for (PlayerRecord player : room.players) {
            RoundRecord record = player.findRound(ruling.question());
            if (record != null && (record.hasReceipt() || "unranked".equals(record.status))) {
                long reactionUs = record.hasReceipt() ? record.acceptedUs : record.rankedUs;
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

    static Comparator<Contender> createOrder(Ruling ruling) {
        return Comparator.comparingLong(Contender::reactionUs)
                .thenComparing(
                        contender -> RulingChecker.computeTieBreaker(ruling, contender.playerId()),
                        Arrays::compareUnsigned);
    }
}
