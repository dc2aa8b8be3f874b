package io.fairbuzz.loadtest.check;

import io.fairbuzz.loadtest.history.PlayerRecord;
import io.fairbuzz.loadtest.history.RoomHistory;
import io.fairbuzz.loadtest.history.RoundRecord;
import io.fairbuzz.protocol.player.ServerMessage;
import io.fairbuzz.protocol.show.ChoiceCount;
import io.fairbuzz.protocol.show.ShowEntry;
import io.fairbuzz.protocol.show.ShowRuling;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;

/** Compares a show's ranking, and each player's ruling frame, with the full sort of {@link ShowAnswers}. */
record ShowRankChecker(ShowRuling ruling, boolean hidesRooms, BiConsumer<Violation, String> violations) {
    private static final int FRAME_CHOICE_COUNT = 8;

    void checkRanks(List<RoomHistory> rooms, ShowAnswers answers, boolean ranksNobody) {
        List<ShowAnswers.Answer> expected = answers.getSortedAnswers().stream()
                .takeWhile(answer -> !ranksNobody && answer.reactionUs() <= ruling.cutoffUs())
                .toList();
        checkEntries(expected);
        if (!hidesRooms) {
            checkRooms(expected.stream().map(ShowAnswers.Answer::roomId).collect(Collectors.toSet()));
        }
        Map<PlayerRecord, Integer> ranks = new HashMap<>();
        expected.forEach(answer -> ranks.put(answer.player(), ranks.size() + 1));
        // A visible room ranks all answers that it has accepted.
        Map<String, Integer> rankedCountsByRoom = new HashMap<>();
        Map<PlayerRecord, Integer> roomRanks = new HashMap<>();
        if (!hidesRooms) {
            answers.getAcceptedAnswers()
                    .forEach(answer ->
                            roomRanks.put(answer.player(), rankedCountsByRoom.merge(answer.roomId(), 1, Integer::sum)));
        }
        List<ChoiceCount> choiceCounts =
                ruling.choiceCounts().stream().limit(FRAME_CHOICE_COUNT).toList();
        for (RoomHistory room : rooms) {
            var summary = new ServerMessage.ShowSummary(
                    ruling.showId(),
                    ruling.question(),
                    ruling.correctCount(),
                    choiceCounts,
                    hidesRooms ? null : rankedCountsByRoom.getOrDefault(room.roomId, 0));
            boolean knowsRoomRanks = hidesRooms || !(ranksNobody || answers.isUncertain(room.roomId));
            for (PlayerRecord player : room.players) {
                RoundRecord record = player.findRound(ruling.question());
                if (record != null && record.status != null) {
                    checkRank(player, "rank", record.rank, ranks);
                    if (knowsRoomRanks) {
                        checkRank(player, "room_rank", record.roomRank, roomRanks);
                        checkSummary(player, record, summary);
                    }
                }
            }
        }
    }

    /** Reports only the first difference, because it shifts all later ranks. */
    private void checkEntries(List<ShowAnswers.Answer> expected) {
        for (int index = 0; index < Math.min(expected.size(), ruling.ranking().size()); index++) {
            ShowAnswers.Answer answer = expected.get(index);
            ShowEntry entry = ruling.ranking().get(index);
            if (entry.rank() != index + 1
                    || !entry.playerId().equals(answer.player().playerId)
                    || entry.reactionUs() != answer.reactionUs()
                    || !Objects.equals(entry.roomId(), hidesRooms ? null : answer.roomId())) {
                violations.accept(
                        Violation.WRONG_SHOW_RANK,
                        "rank %d holds %s, expected player %s of room %s with reaction_us=%d"
                                .formatted(
                                        index + 1,
                                        entry,
                                        answer.player().playerId,
                                        answer.roomId(),
                                        answer.reactionUs()));
                return;
            }
        }
        if (expected.size() != ruling.ranking().size()) {
            violations.accept(
                    Violation.WRONG_SHOW_RANK,
                    "the ranking has " + ruling.ranking().size() + " entries, expected " + expected.size());
        }
    }

    /** The rooms of a huge game are unknown, so an omitted one shows only as wrong ranks and receipts. */
    private void checkRooms(Set<String> expectedRoomIds) {
        Set<String> rankedRoomIds = ruling.ranking().stream()
                .map(entry -> String.valueOf(entry.roomId()))
                .collect(Collectors.toSet());
        expectedRoomIds.stream()
                .filter(roomId -> !rankedRoomIds.contains(roomId))
                .forEach(roomId ->
                        violations.accept(Violation.OMITTED_ROOM, "no answer of room " + roomId + " is ranked"));
    }

    private void checkRank(
            PlayerRecord player, String field, int actualRank, Map<PlayerRecord, Integer> expectedRanks) {
        int expectedRank = expectedRanks.getOrDefault(player, 0);
        if (actualRank != expectedRank) {
            violations.accept(
                    Violation.WRONG_SHOW_RANK,
                    "player " + player.playerId + " got " + field + "=" + actualRank + ", expected " + expectedRank);
        }
    }

    private void checkSummary(PlayerRecord player, RoundRecord record, ServerMessage.ShowSummary summary) {
        if (record.showFingerprint != RoundRecord.computeFingerprint(summary)) {
            violations.accept(
                    Violation.INCONSISTENT_SHOW_RULING,
                    "the ruling frame of player " + player.playerId + " lacks " + summary);
        }
    }
}
