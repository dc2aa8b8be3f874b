package io.fairbuzz.loadtest.history;

import io.fairbuzz.loadtest.workload.Draws.Honesty;
import io.fairbuzz.protocol.host.FeedEvent;
import io.fairbuzz.protocol.host.HostJson;
import io.fairbuzz.protocol.host.Judgement;
import io.fairbuzz.protocol.host.LateAnswer;
import io.fairbuzz.protocol.host.Outcome;
import io.fairbuzz.protocol.host.RankingEntry;
import io.fairbuzz.protocol.host.Ruling;
import io.fairbuzz.protocol.player.ServerMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The correct history of one question. Prompts are read 5 ms after it is sent; players a, b and c react in 200, 300
 * and 400 ms; a's link takes 450 ms each way and the others' 10 ms. The last answer, a's, is written at 1,105 ms, and
 * every socket yields the ruling 7 ms later.
 */
public final class RoomFixture {
    public static final long START_AT = 100_000_000;

    public final RoomHistory room = new RoomHistory();
    public final QuestionRecord question = new QuestionRecord();
    public List<String> flags = List.of();
    public long cutoffMicros = 600_000;
    public boolean winnerVerified;
    public String closeReason = "all_responded";

    public RoomFixture() {
        room.roomId = "room";
        room.questions.add(question);
        question.round = 1;
        question.scheduledAt = START_AT;
        question.sentAt = START_AT;
        question.openedAt = START_AT + 4_000;
        addPlayer("a", 200_000, 450_000);
        addPlayer("b", 300_000, 10_000);
        addPlayer("c", 400_000, 10_000);
        publishRuling("a", "b", "c");
    }

    public PlayerRecord getPlayer(String playerId) {
        return room.players.get(playerId.charAt(0) - 'a');
    }

    public RoundRecord getRound(String playerId) {
        return getPlayer(playerId).getOrCreateRound(1);
    }

    /** Changes the time that the player reported and the server accepted. */
    public void setReaction(String playerId, long reactionMicros) {
        getRound(playerId).reportedUs = reactionMicros;
        getRound(playerId).acceptedUs = reactionMicros;
    }

    /** Disqualifies player a, and deletes another room. */
    public JudgementHistory addJudgements() {
        Judgement judgement =
                new Judgement("room", 1, 1, "disqualification", "a", "reason", "digest", false, "b", List.of(), false);
        JudgementHistory history = new JudgementHistory();
        history.acknowledged.add(judgement);
        history.events.add(
                new FeedEvent(1, "ruling", "room", 1, "digest", null, false, "a", null, null, null, null, null, false));
        history.events.add(new FeedEvent(
                2, "judgement", "room", 1, "digest", null, false, "b", null, null, "a", judgement, null, false));
        for (String type : List.of("erased", "room_closed", "room_deleted")) {
            history.events.add(FeedEvent.withoutOutcome(history.events.size() + 1, type, "deleted", null, false));
        }
        history.deletions.add(new JudgementHistory.Deletion(
                "deleted", new ArrayList<>(List.of(410)), new ArrayList<>(List.of(410, 503))));
        room.judgements = history;
        return history;
    }

    /** Records the outcome after the disqualification of player a. */
    public void publishOutcome(String winnerId, LateAnswer... lateWinners) {
        var winner = new RankingEntry(2, winnerId, getRound(winnerId).reportedUs, null, null, List.of());
        question.outcome = HostJson.MAPPER.convertValue(
                Map.of(
                        "room_id",
                        "room",
                        "question",
                        1,
                        "winner",
                        winnerId,
                        "winner_entry",
                        winner,
                        "judgements",
                        addJudgements().acknowledged,
                        "late_winners",
                        lateWinners),
                Outcome.class);
        room.judgements = null;
    }

    /** Stores a ruling that ranks {@code playerIds} in the given order, and delivers it to every player. */
    public void publishRuling(String... playerIds) {
        List<RankingEntry> ranking = new ArrayList<>();
        List<ServerMessage.TopEntry> top = new ArrayList<>();
        for (String playerId : playerIds) {
            long reactionMicros = getRound(playerId).reportedUs;
            ranking.add(new RankingEntry(ranking.size() + 1, playerId, reactionMicros, null, null, flags));
            top.add(new ServerMessage.TopEntry(ranking.size(), playerId, reactionMicros));
        }
        String winner = playerIds.length == 0 ? null : playerIds[0];
        question.ruling = new Ruling(
                "room", 1, cutoffMicros, winner, ranking.size(), "digest", winnerVerified, closeReason, ranking);
        for (PlayerRecord player : room.players) {
            RoundRecord record = player.getOrCreateRound(1);
            int rank = List.of(playerIds).indexOf(player.playerId) + 1;
            String otherStatus = winner == null && record.hasReceipt() ? "unranked" : "no_answer";
            ServerMessage.Outcome outcome =
                    new ServerMessage.Outcome(rank > 0 ? "ranked" : otherStatus, rank, record.reportedUs, null);
            record.status = null;
            record.recordRuling(
                    new ServerMessage.Ruling(1, "digest", winner, top.size(), top, outcome),
                    START_AT + 1_112_000,
                    record.promptDelayUs);
            record.rulingDeliveredAt = record.rulingReadAt + record.rulingDelayUs;
        }
    }

    private void addPlayer(String playerId, long reactionMicros, long oneWayMicros) {
        PlayerRecord player = new PlayerRecord();
        player.playerId = playerId;
        player.link = "fiber";
        player.honesty = Honesty.HONEST;
        player.initial = true;
        player.welcomeReadAt = 1;
        room.players.add(player);
        RoundRecord record = player.getOrCreateRound(1);
        record.promptReadAt = START_AT + 5_000;
        record.promptDelayUs = oneWayMicros;
        record.displayedAt = record.promptReadAt + oneWayMicros;
        record.answered = true;
        record.reportedUs = reactionMicros;
        record.trueReactionUs = reactionMicros;
        record.inputAt = record.displayedAt + reactionMicros;
        record.uplinkDelayUs = oneWayMicros;
        record.writtenAt = record.inputAt + oneWayMicros;
        record.recordReceipt(reactionMicros, record.writtenAt + 2_000);
    }
}
