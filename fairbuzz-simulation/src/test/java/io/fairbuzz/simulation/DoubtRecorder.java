package io.fairbuzz.simulation;

import io.fairbuzz.protocol.player.ClientMessage;
import io.fairbuzz.protocol.player.ServerMessage;
import java.util.ArrayList;
import java.util.List;

/** Records, from the frames at the server's end of one connection, when that connection gave reason to doubt its path. */
final class DoubtRecorder {
    /** Less than the delay beyond a round trip after which a gateway takes a connection for silent. */
    private static final long OVERDUE_MICROS = 200_000;

    private record Interval(long startAt, long endAt) {}

    private final ClientSocket client;
    private final Simulator simulator;
    private final List<Interval> silences = new ArrayList<>();
    private long overdueAt = Simulator.NEVER;
    private long closedAt = Simulator.NEVER;
    private long lastPingId;
    private long lastPongId;
    /** The last ping before a prompt that nothing has acknowledged, or -1. */
    private long pingIdBeforePrompt = -1;

    private int promptedQuestion;

    DoubtRecorder(ClientSocket client) {
        this.client = client;
        simulator = client.node.cluster.simulator;
        client.node.cluster.doubtRecorders.add(this);
    }

    void recordWrite(ServerMessage message) {
        if (message instanceof ServerMessage.Ping ping) {
            lastPingId = ping.id();
            awaitReply();
        } else if (message instanceof ServerMessage.Prompt prompt) {
            promptedQuestion = prompt.question();
            pingIdBeforePrompt = lastPingId;
            awaitReply();
        }
    }

    void recordRead(ClientMessage message) {
        endSilence();
        if (message instanceof ClientMessage.Pong pong) {
            lastPongId = pong.id();
        } else if (message instanceof ClientMessage.Answer answer && lastPongId < lastPingId) {
            client.player.getAnswer(answer.question()).arrivedBeforePong = true;
        }
        if (acknowledgesPrompt(message)) {
            pingIdBeforePrompt = -1;
        }
        if (lastPongId < lastPingId || pingIdBeforePrompt >= 0) {
            awaitReply();
        }
    }

    void recordClose() {
        closedAt = Math.min(closedAt, simulator.getTime());
        endSilence();
    }

    /** Returns whether, from {@code fromAt} to {@code toAt}, one connection was silent on the player's node, two were on another, or two ended. */
    static boolean couldAffectPlayer(PlayerRecorder player, long fromAt, long toAt) {
        List<DoubtRecorder> recorders = player.room.cluster.doubtRecorders;
        List<Node> silentNodes = recorders.stream()
                .filter(recorder -> recorder.wasSilent(fromAt, toAt))
                .map(recorder -> recorder.client.node)
                .toList();
        long closedCount = recorders.stream()
                .filter(recorder -> recorder.closedAt >= fromAt && recorder.closedAt <= toAt)
                .count();
        return closedCount >= 2
                || silentNodes.stream().distinct().count() < silentNodes.size()
                || player.sockets.stream()
                        .anyMatch(socket -> socket.closedAt > toAt && silentNodes.contains(socket.node));
    }

    /** Returns whether {@code node} had a connection on the shard of {@code room} at some time from {@code fromAt} to {@code toAt}. */
    static boolean hadConnection(RoomRecorder room, Node node, long fromAt, long toAt) {
        return room.cluster.doubtRecorders.stream()
                .anyMatch(recorder -> recorder.client.node == node
                        && recorder.client.player.room.shard == room.shard
                        && recorder.client.openedAt <= toAt
                        && recorder.closedAt >= fromAt);
    }

    private boolean wasSilent(long fromAt, long toAt) {
        return overdueAt <= Math.min(toAt, closedAt)
                || silences.stream().anyMatch(silence -> silence.startAt() <= toAt && silence.endAt() >= fromAt);
    }

    private boolean acknowledgesPrompt(ClientMessage message) {
        return switch (message) {
            case ClientMessage.Displayed displayed -> displayed.question() == promptedQuestion;
            case ClientMessage.Answer answer -> answer.question() == promptedQuestion;
            case ClientMessage.Pass pass -> pass.question() == promptedQuestion;
            default -> lastPongId > pingIdBeforePrompt;
        };
    }

    private void awaitReply() {
        overdueAt =
                Math.min(overdueAt, simulator.getTime() + client.player.link.kind.minRoundTripMicros + OVERDUE_MICROS);
    }

    private void endSilence() {
        if (overdueAt <= simulator.getTime()) {
            silences.add(new Interval(overdueAt, simulator.getTime()));
        }
        overdueAt = Simulator.NEVER;
    }
}
