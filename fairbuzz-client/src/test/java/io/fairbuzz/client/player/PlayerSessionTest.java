package io.fairbuzz.client.player;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.protocol.player.ClientMessage;
import io.fairbuzz.protocol.player.ClientMessage.Answer;
import io.fairbuzz.protocol.player.ClientMessage.Pass;
import io.fairbuzz.protocol.player.CloseCodes;
import io.fairbuzz.protocol.player.ServerMessage;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlayerSessionTest implements Scheduler, PlayerListener {
    private static final List<String> ENDPOINTS = List.of("a", "b", "c");
    private static final ClientMessage.Join JOIN = new ClientMessage.Join("token", "session");
    private static final Answer ANSWER = new Answer(1, "first", 250_000, null);

    private final PriorityQueue<Map.Entry<Long, Runnable>> timers = new PriorityQueue<>(Map.Entry.comparingByKey());
    private final List<FakeConnection> connections = new ArrayList<>();
    private final List<Object> events = new ArrayList<>();
    private final PlayerSession session =
            new PlayerSession(JOIN, ENDPOINTS, FakeConnection::new, this, new SplittableRandom(1), this);
    private long nowMicros;
    private long localLagMicros;
    private FakeConnection first;

    @BeforeEach
    void joinRoom() {
        session.start();
        first = connections.get(0).completeJoin();
    }

    @Test
    void joinsAnswersPingsAndAcknowledgesTheDisplay() {
        first.receivePrompt(1, "first", 0);
        assertThat(first.sentMessages).containsExactly(JOIN, new ClientMessage.Pong(7), new ClientMessage.Displayed(1));
    }

    @Test
    void timesTheReactionFromTheFirstPromptAndAddsElapsedTime() {
        first.receivePrompt(1, "first", 50_000);
        advanceMillis(120);
        first.receivePrompt(1, "second", 0);
        advanceMillis(80);
        assertThat(session.submitAnswer(1, null)).isTrue();
        assertThat(session.submitAnswer(1, "other")).isFalse();
        assertThat(first.listSubmissions()).containsExactly(ANSWER);
    }

    @Test
    void passesJustAfterTheInclusiveCutoff() {
        first.receivePrompt(1, "first", 0);
        first.listener.onMessage(new ServerMessage.Cutoff(1, 400_000));
        advanceMillis(400);
        assertThat(first.listSubmissions()).isEmpty();
        advanceMillis(1);
        assertThat(first.listSubmissions()).containsExactly(new Pass(1));
        assertThat(session.submitAnswer(1, null)).isFalse();
        first.listener.onClose(Connection.ABNORMAL_CLOSURE);
        assertThat(connections.get(connections.size() - 1).completeJoin().listSubmissions())
                .containsExactly(new Pass(1));
    }

    @Test
    void ineligiblePlayerSubmitsNothing() {
        first.listener.onMessage(new ServerMessage.Prompt(1, "first", "1", 600, 0, false));
        assertThat(session.submitAnswer(1, null)).isFalse();
        advanceMillis(700);
        assertThat(first.listSubmissions()).isEmpty();
    }

    @Test
    void resendsAnAnswerUntilItHasAReplyEvenAfterTheNextPrompt() {
        submitAnswer();
        first.receiveRuling(1);
        first.receivePrompt(2, "next", 0);
        first.listener.onClose(CloseCodes.TRY_NEXT_ENDPOINT);
        FakeConnection second = connections.get(connections.size() - 1).completeJoin();
        advanceMillis(1500);
        second.listener.onMessage(new ServerMessage.Refusal(1, "late", ""));
        advanceMillis(2000);
        assertThat(second.endpoint).isEqualTo("b");
        assertThat(second.listSubmissions()).containsExactly(ANSWER, new Pass(2), ANSWER);
    }

    @Test
    void hedgesWhenAPingIsOneSecondOverdueAndKeepsTheFirstConnection() {
        advanceMillis(2999);
        assertThat(connections).hasSize(1);
        advanceMillis(1);
        assertThat(listOpenEndpoints()).containsExactly("a", "b");
    }

    @Test
    void hedgesAnUnansweredAnswerThenKeepsTheConnectionThatDeliversTheRuling() {
        submitAnswer();
        advanceMillis(1500);
        FakeConnection second = connections.get(1).completeJoin();
        assertThat(second.listSubmissions()).containsExactly(ANSWER);
        second.receiveRuling(1);
        second.receiveRuling(1);
        assertThat(events).containsExactly("ruling 1");
        assertThat(listOpenEndpoints()).as("before a later ping").containsExactly("a", "b");

        advanceMillis(1000);
        second.listener.onMessage(new ServerMessage.Ping(8, 2000));
        assertThat(first.closeCode).isEqualTo(CloseCodes.GOING_AWAY);
        assertThat(session.getCurrentEndpoint()).isEqualTo("b");
    }

    @Test
    void triesTheThirdEndpointWithinTheReconnectGrace() {
        advanceMillis(6000);
        assertThat(listOpenEndpoints()).containsExactly("a", "b", "c");
    }

    @Test
    void retriesEndpointsWithSilentConnectionsWhenTheOnlyOtherOneFails() {
        advanceMillis(6000);
        connections.get(connections.size() - 1).listener.onClose(CloseCodes.TRY_NEXT_ENDPOINT);
        advanceMillis(1);
        assertThat(connections).extracting(connection -> connection.endpoint).containsExactly("a", "b", "c", "a");
    }

    @Test
    void closesAHedgeWhenTheFirstConnectionRecoversAndNoReplyIsPending() {
        submitAnswer();
        advanceMillis(1500);
        connections.get(1).completeJoin();
        first.listener.onMessage(new ServerMessage.Ping(8, 2000));
        assertThat(listOpenEndpoints()).containsExactly("a", "b");
        first.listener.onMessage(new ServerMessage.Receipt(1, 250_000));
        first.listener.onMessage(new ServerMessage.Ping(9, 2000));
        advanceMillis(2000);
        first.listener.onMessage(new ServerMessage.Ping(10, 2000));
        assertThat(listOpenEndpoints()).containsExactly("a");
    }

    @Test
    void replacesTheLongestDeadConnectionWithoutDelay() {
        for (int failure = 0; failure < 2; failure++) {
            advanceMillis(3000);
            connections.get(connections.size() - 1).completeJoin();
        }
        advanceMillis(3000);
        assertThat(listOpenEndpoints()).containsExactly("b", "c", "a");
    }

    @Test
    void keepsTryingWithAtMostThreeConnections() {
        for (int second = 0; second < 60; second++) {
            advanceMillis(1000);
            assertThat(listOpenEndpoints())
                    .hasSizeLessThanOrEqualTo(3)
                    .contains("a")
                    .doesNotHaveDuplicates();
        }
        assertThat(connections).hasSizeGreaterThan(4);
    }

    @Test
    void waitsLongerOnceEveryOtherEndpointHasRefusedAHedge() {
        advanceMillis(3000);
        connections.get(1).listener.onClose(CloseCodes.TRY_NEXT_ENDPOINT);
        connections.get(2).listener.onClose(CloseCodes.TRY_NEXT_ENDPOINT);
        advanceMillis(1999);
        assertThat(connections).hasSize(3);
        first.listener.onClose(Connection.ABNORMAL_CLOSURE);
        assertThat(connections).hasSize(4);
    }

    @Test
    void localLagPostponesAHedge() {
        localLagMicros = 1_000_000;
        advanceMillis(3999);
        assertThat(connections).hasSize(1);
        advanceMillis(1);
        assertThat(connections).hasSize(2);
    }

    @Test
    void reconnectsAtOnceThenBacksOffWithJitterToOneSecond() {
        List<Long> delaysMicros = new ArrayList<>();
        for (int attempt = 1; attempt <= 30; attempt++) {
            long closedMicros = nowMicros;
            connections.get(connections.size() - 1).listener.onClose(Connection.ABNORMAL_CLOSURE);
            while (connections.size() == attempt) {
                advanceMillis(1);
            }
            delaysMicros.add(nowMicros - closedMicros);
            assertThat(connections.get(connections.size() - 1).endpoint).isEqualTo(ENDPOINTS.get(attempt % 3));
        }
        assertThat(delaysMicros.get(0)).isZero();
        Set<Long> saturatedDelaysMicros = new HashSet<>(delaysMicros.subList(10, 30));
        assertThat(saturatedDelaysMicros)
                .hasSizeGreaterThan(15)
                .allMatch(delay -> delay >= 500_000 && delay <= 1_000_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {CloseCodes.INVALID_TOKEN, CloseCodes.REPLACED})
    void finalCloseCodeEndsTheSession(int closeCode) {
        first.listener.onClose(closeCode);
        advanceMillis(20_000);
        assertThat(connections).hasSize(1);
        assertThat(events).containsExactly(closeCode);
    }

    @Test
    void onlyLeavingGivesUpTheSeat() {
        session.reconnect();
        session.leaveRoom();
        assertThat(connections)
                .extracting(connection -> connection.closeCode)
                .containsExactly(Connection.ABNORMAL_CLOSURE, CloseCodes.NORMAL);
    }

    @Override
    public long getTimeMicros() {
        return nowMicros;
    }

    @Override
    public boolean postponeHedge(long overdueMicros) {
        return overdueMicros < localLagMicros;
    }

    @Override
    public void scheduleAt(long dueMicros, Runnable task) {
        timers.add(Map.entry(dueMicros, task));
    }

    @Override
    public void onRuling(ServerMessage.Ruling ruling) {
        events.add("ruling " + ruling.question());
    }

    @Override
    public void onSessionEnd(int closeCode) {
        events.add(closeCode);
    }

    private void submitAnswer() {
        first.receivePrompt(1, "first", 0);
        advanceMillis(250);
        session.submitAnswer(1, null);
    }

    private void advanceMillis(long millis) {
        long endMicros = nowMicros + millis * 1000;
        while (!timers.isEmpty() && timers.peek().getKey() <= endMicros) {
            nowMicros = Math.max(nowMicros, timers.peek().getKey());
            timers.remove().getValue().run();
        }
        nowMicros = endMicros;
    }

    private List<String> listOpenEndpoints() {
        return connections.stream()
                .filter(connection -> connection.closeCode == 0)
                .map(connection -> connection.endpoint)
                .toList();
    }

    private final class FakeConnection implements Connection {
        final String endpoint;
        final Listener listener;
        final List<ClientMessage> sentMessages = new ArrayList<>();
        int closeCode;

        FakeConnection(String endpoint, Listener listener) {
            this.endpoint = endpoint;
            this.listener = listener;
            connections.add(this);
        }

        FakeConnection completeJoin() {
            listener.onOpen();
            listener.onMessage(new ServerMessage.Welcome("room", "player", ENDPOINTS));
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
                    .filter(message -> message instanceof Answer || message instanceof Pass)
                    .toList();
        }

        @Override
        public void sendMessage(ClientMessage message) {
            sentMessages.add(message);
        }

        @Override
        public void close(int code) {
            closeCode = code;
        }
    }
}
