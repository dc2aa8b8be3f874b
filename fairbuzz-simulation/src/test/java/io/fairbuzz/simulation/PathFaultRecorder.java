package io.fairbuzz.simulation;

import io.fairbuzz.core.timing.Timeouts;
import io.fairbuzz.protocol.player.ClientMessage;
import io.fairbuzz.protocol.player.ServerMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Records, from the frames at the server's end of one connection, when that connection indicated a fault of its path. */
final class PathFaultRecorder {
    /** Less than the delay beyond a round trip after which a gateway takes a connection for silent. */
    private static final long OVERDUE_MICROS = 200_000;

    /** A primary has learned of the end of a mass silence or disconnect this long after it. */
    private static final long REPORT_DELAY_MICROS = 2_000_000;

    /** Twice the interval that a primary counts, because a gateway reports a close only after its last reply. */
    private static final long MASS_DISCONNECT_MICROS = 1_000_000;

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

    PathFaultRecorder(ClientSocket client) {
        this.client = client;
        simulator = client.node.cluster.simulator;
        client.node.cluster.pathFaultRecorders.add(this);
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
        client.node.frameTimes.add(simulator.getTime());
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

    /** Returns whether connections alone gave reason to report a disturbance between the opening and the player's verdict. */
    static boolean couldAffectPlayer(PlayerRecorder player, long openedAt, long judgedAt) {
        RoomRecorder room = player.room;
        List<PathFaultRecorder> recorders = room.cluster.pathFaultRecorders;
        long fromAt = openedAt - REPORT_DELAY_MICROS;
        boolean playerSilent = recorders.stream()
                .anyMatch(recorder -> recorder.client.player == player && recorder.wasSilent(openedAt, judgedAt));
        TrafficStateRecorder trafficStates = room.cluster.trafficStatesByShard.get(room.shard);
        // A mass silence lasts until the node hears a client, even if its members have been closed.
        boolean massSilence = trafficStates.wasMassSilenceReported(openedAt, judgedAt)
                && room.cluster.nodes.stream()
                        .anyMatch(node -> hadConnection(room, node, fromAt, judgedAt)
                                && countSilentPlayers(node, node.frameTimes.floor(fromAt), judgedAt) >= 2);
        List<Long> closeTimes = recorders.stream()
                .filter(recorder -> recorder.client.player.room.shard == room.shard && recorder.client.joinSent)
                .map(recorder -> recorder.closedAt)
                .filter(time -> time >= fromAt && time <= judgedAt)
                .sorted()
                .toList();
        boolean massDisconnect = IntStream.range(1, closeTimes.size())
                .anyMatch(index -> closeTimes.get(index) - closeTimes.get(index - 1) <= MASS_DISCONNECT_MICROS);
        boolean trafficMissing = trafficStates.wasClientTrafficMissing(fromAt, judgedAt)
                && !hadClientTraffic(room, fromAt - Timeouts.MAX_BACKOFF_MICROS, judgedAt);
        return playerSilent || massSilence || massDisconnect || trafficMissing;
    }

    /** Returns whether a node without any silence had a connection on the room's shard for the whole interval. */
    private static boolean hadClientTraffic(RoomRecorder room, long fromAt, long toAt) {
        return room.cluster.pathFaultRecorders.stream()
                .filter(recorder -> recorder.client.player.room.shard == room.shard
                        && recorder.client.welcomedAt < fromAt
                        && recorder.client.closedAt > toAt)
                .map(recorder -> recorder.client.node)
                .distinct()
                .anyMatch(node -> countSilentPlayers(node, fromAt, toAt) == 0);
    }

    private static long countSilentPlayers(Node node, long fromAt, long toAt) {
        return node.cluster.pathFaultRecorders.stream()
                .filter(recorder -> recorder.client.node == node && recorder.wasSilent(fromAt, toAt))
                .map(recorder -> recorder.client.player)
                .distinct()
                .count();
    }

    /** Returns whether {@code node} had a connection on the shard of {@code room} at some time from {@code fromAt} to {@code toAt}. */
    static boolean hadConnection(RoomRecorder room, Node node, long fromAt, long toAt) {
        return room.cluster.pathFaultRecorders.stream()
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
