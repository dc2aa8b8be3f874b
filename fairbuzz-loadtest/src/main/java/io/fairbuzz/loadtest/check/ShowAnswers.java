package io.fairbuzz.loadtest.check;

import io.fairbuzz.loadtest.history.PlayerRecord;
import io.fairbuzz.loadtest.history.RoomHistory;
import io.fairbuzz.loadtest.history.RoundRecord;
import io.fairbuzz.protocol.host.Ruling;
import io.fairbuzz.protocol.show.ShowEntry;
import io.fairbuzz.protocol.show.ShowRuling;
import io.fairbuzz.protocol.show.ShowVerifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The answers to one question that count in a show, from the players' own records, in the order of one full sort. */
final class ShowAnswers {
    record Answer(String roomId, PlayerRecord player, RoundRecord record, long reactionUs) {}

    private final List<Answer> accepted = new ArrayList<>();
    private final Set<String> uncertainRoomIds = new HashSet<>();
    private final List<Answer> sortedAnswers = new ArrayList<>();
    private final Map<String, PlayerRecord> countedSeats = new LinkedHashMap<>();

    /** {@code ruling} decides only whether an answer was accepted whose player learned nothing of it. */
    ShowAnswers(List<RoomHistory> rooms, ShowRuling ruling) {
        Map<String, ShowEntry> entries = new HashMap<>();
        ruling.ranking().forEach(entry -> entries.put(entry.playerId(), entry));
        for (RoomHistory room : rooms) {
            for (PlayerRecord player : room.players) {
                RoundRecord record = player.findRound(ruling.question());
                if (record != null && isAccepted(record, room, entries.get(player.playerId))) {
                    accepted.add(new Answer(
                            room.roomId, player, record, record.hasReceipt() ? record.acceptedUs : record.reportedUs));
                } else if (record != null
                        && record.answered
                        && record.reply == null
                        && record.status == null
                        && (record.reportedUs > ruling.cutoffUs() || entries.containsKey(player.playerId))) {
                    uncertainRoomIds.add(room.roomId);
                }
            }
        }
        Ruling header = ShowVerifier.toRoomRuling(ruling.withRanking(List.of()));
        accepted.sort(Comparator.comparingLong(Answer::reactionUs)
                .thenComparing(
                        answer -> RulingChecker.computeTieBreaker(header, answer.player().playerId),
                        Arrays::compareUnsigned)
                .thenComparing(Answer::roomId));
        for (Answer answer : accepted) {
            if (countedSeats.putIfAbsent(answer.player().playerId, answer.player()) == null) {
                sortedAnswers.add(answer);
            }
        }
        for (RoomHistory room : rooms) {
            room.players.stream()
                    .filter(player -> wasLate(player, ruling))
                    .forEach(player -> countedSeats.putIfAbsent(player.playerId, player));
        }
        rooms.forEach(room -> room.players.forEach(player -> countedSeats.putIfAbsent(player.playerId, player)));
    }

    /** Includes the slower answers of a player who is seated in two rooms. */
    List<Answer> getAcceptedAnswers() {
        return accepted;
    }

    /** Returns whether the room may have accepted an answer that neither its player nor the ranking shows. */
    boolean isUncertain(String roomId) {
        return uncertainRoomIds.contains(roomId);
    }

    /** Returns the fastest accepted answer of each player ID. */
    List<Answer> getSortedAnswers() {
        return sortedAnswers;
    }

    /** Returns one record for each player ID: that of the room in which its answer counts or was late, if there is one. */
    List<PlayerRecord> listCountedSeats() {
        return List.copyOf(countedSeats.values());
    }

    private static boolean wasLate(PlayerRecord player, ShowRuling ruling) {
        RoundRecord record = player.findRound(ruling.question());
        return record != null && "late".equals(record.reply);
    }

    private static boolean isAccepted(RoundRecord record, RoomHistory room, @Nullable ShowEntry entry) {
        if (record.reply != null || !record.answered) {
            return record.hasReceipt();
        }
        return record.status != null
                ? record.status.equals("ranked") || record.status.equals("unranked")
                : entry != null && (entry.roomId() == null || entry.roomId().equals(room.roomId));
    }
}
