package io.fairbuzz.loadtest.history;

import io.fairbuzz.loadtest.workload.Draws.Honesty;
import io.fairbuzz.protocol.player.ServerMessage;
import io.fairbuzz.protocol.show.ChoiceCount;
import io.fairbuzz.protocol.show.ShowEntry;
import io.fairbuzz.protocol.show.ShowRuling;
import io.fairbuzz.protocol.show.ShowVerifier;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The correct history of a show whose rulings need a release. Room east has players a and c, and room west b and d. In
 * question 1 they react in 200, 300, 400 and 500 ms, and a and b choose the correct "x". Question 2 admits those two, and c
 * with an extra life.
 */
public final class ShowFixture {
    public static final long WINDOW_MICROS = 600_000;

    public final ShowHistory show = new ShowHistory();
    public final List<RoomHistory> rooms = List.of(new RoomHistory(), new RoomHistory());

    public ShowFixture() {
        show.showId = "show";
        rooms.get(0).roomId = "east";
        rooms.get(1).roomId = "west";
        addQuestion();
        addQuestion();
        getQuestion(2).survivorsOf = 1;
        getQuestion(2).extraPlayers = List.of("c");
        for (String playerId : List.of("a", "b", "c", "d")) {
            addSeat(playerId, (playerId.charAt(0) - 'a') % 2, 200_000 + 100_000L * (playerId.charAt(0) - 'a'));
        }
        publishRuling(1, "a", "b", "c", "d");
        publishRuling(2, "a", "b", "c");
    }

    public ShowQuestionRecord getQuestion(int round) {
        return show.questions.get(round - 1);
    }

    /** Returns the record of the first seat of {@code playerId}. */
    public RoundRecord getRound(String playerId, int round) {
        return findSeat(findRoom(playerId), playerId).getOrCreateRound(round);
    }

    public PlayerRecord addSeat(String playerId, int roomIndex, long reactionMicros) {
        PlayerRecord player = new PlayerRecord();
        player.playerId = playerId;
        player.link = "fiber";
        player.honesty = Honesty.HONEST;
        player.welcomeReadAt = 1;
        rooms.get(roomIndex).players.add(player);
        for (int round = 1; round <= 2; round++) {
            RoundRecord record = player.getOrCreateRound(round);
            record.promptReadAt = getQuestion(round).common.sentAt + 5_000;
            record.displayedAt = record.promptReadAt;
            record.promptIneligible = round == 2 && playerId.equals("d");
            if (!record.promptIneligible) {
                record.answered = true;
                record.choice = playerId.compareTo("c") < 0 ? "x" : "y";
                record.reportedUs = reactionMicros;
                record.trueReactionUs = reactionMicros;
                record.inputAt = record.displayedAt + reactionMicros;
                record.writtenAt = record.inputAt;
                record.recordReceipt(reactionMicros, record.writtenAt + 2_000);
            }
        }
        return player;
    }

    /** Stores a ruling that ranks the first seats of {@code playerIds} in the given order, and delivers it to every seat. */
    public void publishRuling(int round, String... playerIds) {
        List<ShowEntry> ranking = new ArrayList<>();
        for (String playerId : playerIds) {
            RoundRecord record = getRound(playerId, round);
            ranking.add(new ShowEntry(
                    ranking.size() + 1,
                    playerId,
                    findRoom(playerId).roomId,
                    null,
                    record.reportedUs,
                    record.choice,
                    "x".equals(record.choice),
                    List.of()));
        }
        ShowRuling ruling = createRuling(round, ranking, ShowVerifier.computeDigest(createRuling(round, ranking, "")));
        getQuestion(round).pages = List.of(ruling);
        rooms.forEach(room -> room.players.forEach(player -> deliverRuling(ruling, room, player)));
    }

    private static ShowRuling createRuling(int round, List<ShowEntry> ranking, String digest) {
        List<ShowEntry> correct = ranking.stream().filter(ShowEntry::correct).toList();
        return new ShowRuling(
                "show",
                round,
                WINDOW_MICROS,
                correct.getFirst().playerId(),
                ranking.size(),
                digest,
                false,
                "all_responded",
                0,
                correct.size(),
                List.of(new ChoiceCount("x", correct.size())),
                ranking.size() - correct.size(),
                correct.getFirst(),
                ranking);
    }

    private void deliverRuling(ShowRuling ruling, RoomHistory room, PlayerRecord player) {
        int round = ruling.question();
        List<PlayerRecord> roomOrder = room.players.stream()
                .filter(seat -> seat.getOrCreateRound(round).hasReceipt())
                .sorted(Comparator.comparingLong(seat -> seat.getOrCreateRound(round).acceptedUs))
                .toList();
        RoundRecord record = player.getOrCreateRound(round);
        int rank = ruling.ranking().stream()
                .filter(entry -> entry.playerId().equals(player.playerId) && room.roomId.equals(entry.roomId()))
                .mapToInt(ShowEntry::rank)
                .sum();
        String otherStatus = record.hasReceipt() ? "unranked" : "no_answer";
        var outcome = new ServerMessage.Outcome(
                rank > 0 ? "ranked" : otherStatus,
                rank,
                record.reportedUs,
                null,
                null,
                null,
                true,
                false,
                roomOrder.indexOf(player) + 1);
        var top = ruling.ranking().stream()
                .map(entry -> new ServerMessage.TopEntry(entry.rank(), entry.playerId(), entry.reactionUs()))
                .toList();
        var summary = new ServerMessage.ShowSummary(
                "show", ruling.question(), ruling.correctCount(), ruling.choiceCounts(), roomOrder.size());
        record.status = null;
        record.recordRuling(
                new ServerMessage.Ruling(
                        ruling.question(),
                        ruling.digest(),
                        ruling.winner(),
                        top.size(),
                        top,
                        outcome,
                        null,
                        null,
                        null,
                        summary,
                        null),
                getQuestion(ruling.question()).releaseSentAt + 20_000,
                0);
        record.rulingDeliveredAt = record.rulingReadAt;
    }

    private void addQuestion() {
        ShowQuestionRecord question = new ShowQuestionRecord();
        show.questions.add(question);
        question.common.round = show.questions.size();
        question.common.scheduledAt = 100_000_000L * question.common.round;
        question.common.sentAt = question.common.scheduledAt;
        question.common.openedAt = question.common.sentAt + 4_000;
        question.createdCount = 1;
        question.needsRelease = true;
        question.releaseSentAt = question.common.sentAt + 1_000_000;
    }

    private RoomHistory findRoom(String playerId) {
        return rooms.get((playerId.charAt(0) - 'a') % 2);
    }

    private static PlayerRecord findSeat(RoomHistory room, String playerId) {
        return room.players.stream()
                .filter(player -> player.playerId.equals(playerId))
                .findFirst()
                .orElseThrow();
    }
}
