package io.fairbuzz.simulation;

import io.fairbuzz.client.player.Connection;
import io.fairbuzz.client.player.PlayerListener;
import io.fairbuzz.client.player.PlayerSession;
import io.fairbuzz.protocol.player.ClientMessage;
import io.fairbuzz.protocol.player.ServerMessage;
import java.util.List;
import java.util.function.LongConsumer;

/** A person and their device, around the production {@link PlayerSession}. */
final class SimulatedPlayer implements PlayerListener {
    enum Disruption {
        RECONNECT,
        /** The device changes its network, so the server is not told that the old connections have ended. */
        SILENT_RECONNECT,
        /** The link delivers nothing for seconds, which makes the client hedge. */
        STALL,
        RELOAD,
        LEAVE,
        VANISH
    }

    private final Cluster cluster;
    private final Simulator simulator;
    private final PlayerHistory history;
    private final DriftingClock clock;
    private final List<String> endpoints;
    private final long disruptionsStopAt;
    private int sessionCount;

    /** Null between sessions. */
    private PlayerSession currentSession;

    SimulatedPlayer(PlayerHistory history, Node firstEndpoint, long disruptionsStopAt) {
        this.history = history;
        this.disruptionsStopAt = disruptionsStopAt;
        cluster = firstEndpoint.cluster;
        simulator = cluster.simulator;
        clock = new DriftingClock(simulator);
        endpoints = history.room.listEndpoints(firstEndpoint);
    }

    void start() {
        simulator.scheduleAfter(simulator.drawMicros(0, simulator.drawBoolean(0.9) ? 500 : 15_000), this::startSession);
        if (simulator.drawBoolean(0.35)) {
            scheduleDisruption();
        }
    }

    @Override
    public void onPrompt(PlayerSession session, ServerMessage.Prompt prompt) {
        Intent intent = history.getAnswer(prompt.question()).intent;
        clock.scheduleAfter(intent.reactionMicros(), () -> {
            if (session == currentSession) {
                respondToPrompt(session, prompt, intent);
            }
        });
    }

    @Override
    public void onSessionEnd(int closeCode) {
        history.recordEviction(closeCode);
        restartSession(1000);
    }

    private void respondToPrompt(PlayerSession session, ServerMessage.Prompt prompt, Intent intent) {
        int question = prompt.question();
        long reactionMicros = prompt.elapsedMicros() + intent.reactionMicros();
        LongConsumer submitAnswer = micros ->
                history.getAnswer(question).awaitingReply |= session.submitAnswer(question, micros, intent.choice());
        LongConsumer injectAnswer =
                micros -> injectFrame(new ClientMessage.Answer(question, prompt.stamp(), micros, intent.choice()));
        if (!prompt.eligible()) {
            injectAnswer.accept(reactionMicros);
            return;
        }
        switch (intent.behavior()) {
            case ANSWER -> submitAnswer.accept(reactionMicros);
            case DUPLICATE -> {
                submitAnswer.accept(reactionMicros);
                scheduleRetries(() -> session.resendSubmission(question));
            }
            case FORGE_STAMP -> {
                injectFrame(new ClientMessage.Answer(question, AnswerHistory.FORGED_STAMP, reactionMicros - 1, "a"));
                injectAnswer.accept(reactionMicros);
            }
            case CONFLICT -> {
                submitAnswer.accept(reactionMicros);
                scheduleRetries(() -> injectAnswer.accept(reactionMicros * 3 / 4));
            }
            case OVERSTATE -> {
                submitAnswer.accept(reactionMicros + simulator.drawMicros(10, 1200));
                // The round trip grows until the same report is possible.
                scheduleRetries(() -> session.resendSubmission(question));
            }
            case UNDERSTATE -> submitAnswer.accept(reactionMicros / 3);
            case WITHHOLD ->
                simulator.scheduleAfter(simulator.drawMicros(1000, 6000), () -> submitAnswer.accept(reactionMicros));
            case PASS -> session.submitPass(question);
            case ANSWER_AFTER_PASS -> {
                session.submitPass(question);
                scheduleRetries(() -> injectAnswer.accept(reactionMicros));
            }
            case IDLE -> {}
        }
    }

    /** The delays aim before the commit of the first copy, before the ruling, and after it. */
    private void scheduleRetries(Runnable retry) {
        for (int maxMillis : List.of(10, 1000, 6000)) {
            simulator.scheduleAfter(simulator.drawMicros(0, maxMillis), retry);
        }
    }

    /** Sends a frame that the production client would refuse to send. */
    private void injectFrame(ClientMessage message) {
        history.sockets.stream().filter(ClientSocket::isJoined).forEach(socket -> socket.sendMessage(message));
    }

    private void startSession() {
        history.recordSessionStart();
        currentSession = new PlayerSession(
                new ClientMessage.Join(history.id, "session-" + ++sessionCount),
                endpoints,
                this::openConnection,
                clock,
                simulator.random,
                this);
        currentSession.start();
    }

    private Connection openConnection(String endpoint, Connection.Listener listener) {
        if (history.sockets.stream().anyMatch(ClientSocket::isJoined)) {
            simulator.incrementCounter("player.hedged");
        }
        return new ClientSocket(history, cluster.getNode(endpoint), listener);
    }

    private void restartSession(long maxDelayMillis) {
        currentSession = null;
        history.sockets.forEach(ClientSocket::abandon);
        history.recordOutage();
        simulator.scheduleAfter(simulator.drawMicros(0, maxDelayMillis), this::startSession);
    }

    private void scheduleDisruption() {
        simulator.scheduleAfter(simulator.drawMicros(100, 16_000), () -> {
            if (simulator.getTime() < disruptionsStopAt) {
                if (currentSession != null) {
                    disruptSession(simulator.drawElement(List.of(Disruption.values())));
                }
                scheduleDisruption();
            }
        });
    }

    private void disruptSession(Disruption disruption) {
        simulator.traceEvent(() -> history.id + " " + disruption);
        simulator.incrementCounter("player." + disruption);
        switch (disruption) {
            case RECONNECT, SILENT_RECONNECT -> {
                history.recordReconnect();
                if (disruption == Disruption.SILENT_RECONNECT) {
                    history.sockets.forEach(ClientSocket::abandon);
                }
                currentSession.reconnect();
            }
            case STALL -> {
                history.link.stalledUntil =
                        Math.max(history.link.stalledUntil, simulator.getTime() + simulator.drawMicros(300, 7000));
                history.recordOutage();
            }
            case RELOAD -> {
                currentSession.disconnect();
                restartSession(500);
            }
            case LEAVE -> {
                history.recordLeave();
                currentSession.leaveRoom();
                restartSession(8000);
            }
            case VANISH -> {
                currentSession.halt();
                restartSession(15_000);
            }
        }
    }
}
