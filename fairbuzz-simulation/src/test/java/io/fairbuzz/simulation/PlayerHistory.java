package io.fairbuzz.simulation;

import io.fairbuzz.core.model.RefusalReason;
import io.fairbuzz.protocol.player.ClientMessage;
import io.fairbuzz.protocol.player.CloseCodes;
import io.fairbuzz.protocol.player.ServerMessage;
import java.util.ArrayList;
import java.util.List;

/** One player's connections and own outages, over all their sessions. */
final class PlayerHistory {
    /** After a stall, the service has this long without a fault to learn that the player is back. */
    private static final long STALL_RECOVERY_MICROS = 4_000_000;

    /** Reconnects that are closer together than this may add up to more than an allowance. */
    private static final long MIN_RECONNECT_INTERVAL_MICROS = 10_000_000;

    private record Outage(long startedAt, long endedAt) {}

    final RoomHistory room;
    final String id;
    final PlayerLink link;
    final List<ClientSocket> sockets = new ArrayList<>();

    /** When the player dropped their connections for reasons of their own. */
    final List<Long> reconnectTimes = new ArrayList<>();

    private final Simulator simulator;
    private final List<Outage> pastOutages = new ArrayList<>();

    /** NEVER while the player's device and link work and the service has confirmed their presence. */
    private long outageStartedAt;

    private long disruptedAt;

    private long firstWelcomedAt = Simulator.NEVER;
    private long firstLeftAt = Simulator.NEVER;
    private boolean earlierJoinInFlight;

    PlayerHistory(RoomHistory room, String id) {
        this.room = room;
        this.id = id;
        simulator = room.cluster.simulator;
        link = new PlayerLink(simulator);
    }

    AnswerHistory getAnswer(int question) {
        return room.getQuestion(question).answers.get(id);
    }

    boolean isResponsive() {
        return sockets.stream().anyMatch(ClientSocket::isResponsive);
    }

    /** Returns whether the player was absent, or their own link exceeded its allowance, at any time in the interval. */
    boolean hadOutage(long from, long to) {
        return outageStartedAt <= Math.min(to, simulator.getTime())
                || pastOutages.stream().anyMatch(outage -> outage.startedAt() <= to && outage.endedAt() >= from);
    }

    /** Returns whether the player certainly had a seat throughout the interval. */
    boolean wasSeated(long from, long to) {
        return !hadOutage(from, to) || (firstWelcomedAt < from && firstLeftAt >= to);
    }

    boolean isSuppressed(ClientMessage message) {
        return message instanceof ClientMessage.Pass(int question)
                && getAnswer(question).intent.behavior() == Intent.Behavior.WITHHOLD;
    }

    void recordSessionStart() {
        earlierJoinInFlight = sockets.stream().anyMatch(socket -> socket.welcomedAt == Simulator.NEVER);
        room.questions.forEach(question -> getAnswer(question.number).awaitingReply = false);
    }

    void recordOutage() {
        disruptedAt = Math.max(simulator.getTime(), link.stalledUntil);
        outageStartedAt = Math.min(outageStartedAt, simulator.getTime());
    }

    void recordReconnect() {
        if (!link.isFast()
                || reconnectTimes.stream()
                        .anyMatch(time -> simulator.getTime() - time < MIN_RECONNECT_INTERVAL_MICROS)) {
            recordOutage();
        }
        reconnectTimes.add(simulator.getTime());
    }

    void recordLeave() {
        firstLeftAt = Math.min(firstLeftAt, simulator.getTime());
    }

    /** Sessions are ordered by the arrival of their joins, so only an earlier session's delayed join may evict one. */
    void recordEviction(int closeCode) {
        Check.P5_SEAT_IS_DURABLE.require(
                closeCode == CloseCodes.REPLACED && earlierJoinInFlight,
                () -> "the newest session of player=" + id + " was ended with closeCode=" + closeCode);
        simulator.incrementCounter("player.evicted_by_delayed_join");
    }

    void recordSent(ClientMessage message) {
        if (message instanceof ClientMessage.Answer answer) {
            getAnswer(answer.question()).recordSent(answer);
        } else if (message instanceof ClientMessage.Pass(int question)) {
            getAnswer(question).recordPass();
        }
    }

    /** Records that {@code message} has reached a node's socket. */
    void recordArrival(ClientMessage message) {
        if (message instanceof ClientMessage.Answer answer && !answer.stamp().equals(AnswerHistory.FORGED_STAMP)) {
            AnswerHistory history = getAnswer(answer.question());
            history.arrivedAt = Math.min(history.arrivedAt, simulator.getTime());
        }
    }

    void recordReceived(ClientSocket socket, ServerMessage message, long writtenAt) {
        long now = simulator.getTime();
        switch (message) {
            case ServerMessage.Welcome _ -> {
                firstWelcomedAt = Math.min(firstWelcomedAt, now);
                if (socket.openedAt >= disruptedAt) {
                    endOutage();
                }
            }
            case ServerMessage.Ping _ -> {
                long since = now - STALL_RECOVERY_MICROS;
                if (outageStartedAt != Simulator.NEVER
                        && since > disruptedAt
                        && room.faults.stream().noneMatch(fault -> fault.overlapsInterval(since, now))) {
                    endOutage();
                }
            }
            case ServerMessage.Prompt prompt -> getAnswer(prompt.question()).recordPrompt(socket, writtenAt);
            case ServerMessage.Receipt(int question, long reactionMicros) ->
                getAnswer(question).recordReply(new AnswerHistory.Verdict(reactionMicros, null));
            case ServerMessage.Refusal refusal ->
                getAnswer(refusal.question())
                        .recordReply(new AnswerHistory.Verdict(0, RefusalReason.valueOf(refusal.reason())));
            case ServerMessage.Ruling ruling -> getAnswer(ruling.question()).recordRuling(ruling);
            default -> {}
        }
    }

    private void endOutage() {
        if (outageStartedAt != Simulator.NEVER) {
            pastOutages.add(new Outage(outageStartedAt, simulator.getTime()));
            outageStartedAt = Simulator.NEVER;
        }
    }
}
