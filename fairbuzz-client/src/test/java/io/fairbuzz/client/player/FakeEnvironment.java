package io.fairbuzz.client.player;

import io.fairbuzz.protocol.player.ClientMessage;
import io.fairbuzz.protocol.player.CloseCodes;
import io.fairbuzz.protocol.player.ServerMessage;
import java.util.ArrayList;
import java.util.List;

/** A simulated clock and transport. It records a session's outputs in the notation of the scenario files. */
final class FakeEnvironment implements Scheduler, Connector {
    final List<FakeConnection> connections = new ArrayList<>();
    final List<String> outputs = new ArrayList<>();
    long localLagMicros;
    long wallClockOffsetMicros = 1_800_000_000_000_000L;
    private final TimerQueue timers = new TimerQueue();
    private long nowMicros;

    @Override
    public long getTimeMicros() {
        return nowMicros;
    }

    @Override
    public long getWallClockOffsetMicros() {
        return wallClockOffsetMicros;
    }

    @Override
    public boolean postponeHedge(long overdueMicros) {
        return overdueMicros < localLagMicros;
    }

    @Override
    public void scheduleAt(long dueMicros, Runnable task) {
        timers.addTimer(dueMicros, task);
    }

    @Override
    public Connection openConnection(String endpoint, Connection.Listener listener) {
        connections.add(new FakeConnection(endpoint, listener));
        recordOutput("dial c" + connections.size() + " " + endpoint);
        return getLastConnection();
    }

    FakeConnection getLastConnection() {
        return connections.get(connections.size() - 1);
    }

    void advanceMillis(long millis) {
        long endMicros = nowMicros + millis * 1000;
        for (TimerQueue.Timer timer = timers.pollDueTimer(endMicros);
                timer != null;
                timer = timers.pollDueTimer(endMicros)) {
            nowMicros = Math.max(nowMicros, timer.dueMicros());
            timer.task().run();
        }
        nowMicros = endMicros;
    }

    private void recordOutput(String output) {
        outputs.add(nowMicros / 1000 + " < " + output);
    }

    final class FakeConnection implements Connection {
        final String endpoint;
        final Listener listener;
        final List<ClientMessage> sentMessages = new ArrayList<>();
        private boolean isOpen;
        private boolean hasJoinedAsStandby;

        private FakeConnection(String endpoint, Listener listener) {
            this.endpoint = endpoint;
            this.listener = listener;
        }

        void completeHandshake() {
            if (!isOpen) {
                isOpen = true;
                listener.onOpen();
            }
        }

        FakeConnection completeJoin() {
            completeHandshake();
            listener.onMessage(new ServerMessage.Welcome("room", "player", List.of()));
            listener.onMessage(new ServerMessage.Ping(7, 2000));
            return this;
        }

        void receivePrompt(int question, String stamp, long elapsedMicros) {
            listener.onMessage(new ServerMessage.Prompt(question, stamp, "1", 600, elapsedMicros, true));
        }

        void receiveRuling(int question) {
            ServerMessage.Outcome outcome = new ServerMessage.Outcome("no_answer", null, null, null);
            listener.onMessage(new ServerMessage.Ruling(question, "digest", null, 0, List.of(), outcome));
        }

        List<ClientMessage> listSubmissions() {
            return sentMessages.stream()
                    .filter(message -> message instanceof ClientMessage.Answer || message instanceof ClientMessage.Pass)
                    .toList();
        }

        @Override
        public void sendMessage(ClientMessage message) {
            if (message instanceof ClientMessage.Join join && join.isStandby()) {
                hasJoinedAsStandby = true;
                recordOutput("standby " + getName() + " " + join.mainNode());
            } else if (message instanceof ClientMessage.Promote) {
                recordOutput("promote " + getName());
            } else if (message instanceof ClientMessage.Answer
                    && hasJoinedAsStandby
                    && !sentMessages.contains(message)) {
                recordOutput("answer " + getName());
            }
            sentMessages.add(message);
        }

        @Override
        public void close(int closeCode) {
            String kind = switch (closeCode) {
                case CloseCodes.NORMAL -> "leave";
                case CloseCodes.SESSION_ENDED -> "end";
                default -> "keep";
            };
            recordOutput("close " + getName() + " " + kind);
        }

        private String getName() {
            return "c" + (connections.indexOf(this) + 1);
        }
    }
}
