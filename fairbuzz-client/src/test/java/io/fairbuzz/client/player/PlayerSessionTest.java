package io.fairbuzz.client.player;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.client.player.FakeEnvironment.FakeConnection;
import io.fairbuzz.protocol.player.ClientMessage;
import io.fairbuzz.protocol.player.ClientMessage.Answer;
import io.fairbuzz.protocol.player.ClientMessage.Pass;
import io.fairbuzz.protocol.player.CloseCodes;
import io.fairbuzz.protocol.player.ServerMessage;
import io.fairbuzz.protocol.player.ServerMessageCodec;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PlayerSessionTest implements PlayerListener {
    private static final List<String> ENDPOINTS = List.of("a", "b", "c");
    private static final ClientMessage.Join JOIN = new ClientMessage.Join("token", "session");
    private static final Answer ANSWER = new Answer(1, "first", 250_000, null);

    private final FakeEnvironment environment = new FakeEnvironment();
    private final List<Object> events = new ArrayList<>();
    private final PlayerSession session =
            new PlayerSession(JOIN, ENDPOINTS, environment, environment, new SplittableRandom(1), this);
    private FakeConnection first;

    @BeforeEach
    void joinRoom() {
        session.start();
        first = environment.getLastConnection().completeJoin();
    }

    @Test
    void joinsAnswersPingsAndAcknowledgesTheDisplay() {
        first.receivePrompt(1, "first", 0);
        assertThat(first.sentMessages).containsExactly(JOIN, new ClientMessage.Pong(7), new ClientMessage.Displayed(1));
    }

    @Test
    void timesTheReactionFromTheFirstPromptAndAddsElapsedTime() {
        first.receivePrompt(1, "first", 50_000);
        environment.advanceMillis(120);
        first.receivePrompt(1, "second", 0);
        environment.advanceMillis(80);
        assertThat(session.submitAnswer(1, null)).isTrue();
        assertThat(session.submitAnswer(1, "other")).isFalse();
        assertThat(first.listSubmissions()).containsExactly(ANSWER);
    }

    @ParameterizedTest
    @CsvSource({"2000, 2300", "30000, 30300", "250, 300", "3600000, 300", "-2000, 300"})
    void addsDeviceSleepButNoClockStep(long wallClockGainMillis, long expectedReactionMillis) {
        first.listener.onMessage(new ServerMessage.Prompt(1, "first", "1", 60_000, 0, true));
        environment.advanceMillis(300);
        environment.wallClockOffsetMicros += wallClockGainMillis * 1000;
        session.submitAnswer(1, null);
        assertThat(first.listSubmissions())
                .containsExactly(new Answer(1, "first", expectedReactionMillis * 1000, null));
    }

    @Test
    void followsOnlyNewerMediaListsAndRepeatsItsReport() {
        var current = new ServerMessage.MediaList(2, List.of("b"));
        List.of(current, current, new ServerMessage.MediaList(1, List.of("a"))).forEach(first.listener::onMessage);
        assertThat(events).filteredOn(ServerMessage.MediaList.class::isInstance).containsExactly(current);

        session.reportMediaLoaded(1);
        session.reportMediaLoaded(2);
        first.listener.onMessage(current);
        assertThat(first.sentMessages)
                .filteredOn(ClientMessage.Loaded.class::isInstance)
                .hasSize(2)
                .containsOnly(new ClientMessage.Loaded(2));
    }

    @Override
    public void onMedia(PlayerSession session, ServerMessage.MediaList media) {
        events.add(media);
    }

    @Test
    void boundsTheCountOfSilentConnections() {
        for (int step = 0; step < 30; step++) {
            environment.advanceMillis(3000);
            environment.getLastConnection().completeJoin();
            long closedCount = environment.outputs.stream()
                    .filter(output -> output.contains("close"))
                    .count();
            assertThat(environment.connections.size() - closedCount).isBetween(1L, 12L);
        }
        assertThat(environment.connections).hasSize(31);
    }

    @Test
    void passes25MillisAfterTheCutoff() {
        first.receivePrompt(1, "first", 0);
        first.listener.onMessage(new ServerMessage.Cutoff(1, 400_000));
        environment.advanceMillis(424);
        assertThat(first.listSubmissions()).isEmpty();
        environment.advanceMillis(1);
        assertThat(first.listSubmissions()).containsExactly(new Pass(1));
        assertThat(session.submitAnswer(1, null)).isFalse();
        first.listener.onClose(Connection.ABNORMAL_CLOSURE);
        assertThat(environment.getLastConnection().completeJoin().listSubmissions())
                .containsExactly(new Pass(1));
    }

    @Test
    void submitsATimelyPressThatIsDispatchedAfterTheCutoff() {
        first.receivePrompt(1, "first", 0);
        environment.advanceMillis(610);
        assertThat(session.submitAnswer(1, 595_000, null)).isTrue();
    }

    @Test
    void passesForAPressAfterTheCutoff() {
        first.receivePrompt(1, "first", 0);
        environment.advanceMillis(610);
        assertThat(session.submitAnswer(1, null)).isFalse();
        assertThat(first.listSubmissions()).containsExactly(new Pass(1));
    }

    @Test
    void listenerExceptionDoesNotAffectTheSession() {
        PlayerListener listener = new PlayerListener() {
            @Override
            public void onPrompt(PlayerSession session, ServerMessage.Prompt prompt) {
                throw new IllegalStateException("thrown by the test");
            }
        };
        new PlayerSession(JOIN, ENDPOINTS, environment, environment, listener).start();
        FakeConnection connection = environment.getLastConnection().completeJoin();
        connection.receivePrompt(1, "first", 0);
        environment.advanceMillis(700);
        assertThat(connection.listSubmissions()).containsExactly(new Pass(1));
    }

    @Test
    void stopsIfTheJoinExceedsTheFrameLimit() {
        first.listener.onClose(Connection.ABNORMAL_CLOSURE);
        environment.getLastConnection().completeHandshake();
        environment.getLastConnection().listener.onClose(1009);
        environment.advanceMillis(5000);
        assertThat(environment.connections).hasSize(2);
    }

    @Test
    void ineligiblePlayerSubmitsNothing() {
        first.listener.onMessage(new ServerMessage.Prompt(1, "first", "1", 600, 0, false));
        assertThat(session.submitAnswer(1, null)).isFalse();
        environment.advanceMillis(700);
        assertThat(first.listSubmissions()).isEmpty();
    }

    @Test
    void resendsAnAnswerUntilItHasAReplyEvenAfterTheNextPrompt() {
        submitAnswer();
        first.receiveRuling(1);
        first.receivePrompt(2, "next", 0);
        first.listener.onClose(CloseCodes.TRY_NEXT_ENDPOINT);
        FakeConnection second = environment.getLastConnection().completeJoin();
        environment.advanceMillis(1500);
        second.listener.onMessage(new ServerMessage.Refusal(1, "late", ""));
        environment.advanceMillis(2000);
        assertThat(second.listSubmissions()).containsExactly(ANSWER, new Pass(2), ANSWER);
    }

    @Test
    void reportsProgressFromTwoConnectionsOnce() {
        FakeConnection standby = joinStandby();
        var progress = new ServerMessage.Progress(1, 3, 5, 1500);
        for (FakeConnection connection : List.of(first, standby, first, standby)) {
            connection.listener.onMessage(progress);
        }
        assertThat(events).containsExactly(progress, progress);
    }

    private FakeConnection joinStandby() {
        first.listener.onMessage(new ServerMessage.Welcome("room", "player", List.of(), "a", false, "a", List.of("b")));
        first.listener.onMessage(new ServerMessage.Ping(8, 60_000));
        while (environment.connections.size() == 1) {
            environment.advanceMillis(1);
        }
        return environment.getLastConnection().completeJoin();
    }

    @Test
    void playsOnAStandbyWithoutReconnectingAndReportsEachEventOnce() {
        FakeConnection standby = joinStandby();
        standby.receivePrompt(1, "first", 0);
        submitAnswer();
        assertThat(standby.sentMessages).endsWith(new ClientMessage.Displayed(1), ANSWER);
        assertThat(first.listSubmissions()).containsExactly(ANSWER);
        for (FakeConnection connection : environment.connections) {
            connection.receiveRuling(1);
            connection.listener.onMessage(new ServerMessage.JudgedOutcome(1, 1, false, null, null, List.of("a")));
            connection.listener.onMessage(new ServerMessage.JudgedOutcome(1, 2, true, null, null, List.of("a")));
        }
        assertThat(events).containsExactly("ruling 1", "judgement 1", "judgement 2");
    }

    @Test
    void reportsProgressOnlyForTheOpenQuestion() {
        first.receivePrompt(2, "second", 0);
        first.listener.onMessage(new ServerMessage.Progress(1, 1, 5, 1500));
        first.listener.onMessage(new ServerMessage.Progress(2, 3, 5, 1500));
        first.receiveRuling(2);
        first.listener.onMessage(new ServerMessage.Progress(2, 4, 5, 900));
        assertThat(events).containsExactly(new ServerMessage.Progress(2, 3, 5, 1500), "ruling 2");
    }

    @Test
    void answersOnTheOldConnectionDuringAMoveAndResendsOnTheNewOne() {
        environment.advanceMillis(100);
        first.listener.onMessage(new ServerMessage.Move(List.of("c")));
        assertThat(session.isConnected()).isTrue();
        submitAnswer();
        assertThat(first.listSubmissions()).containsExactly(ANSWER);
        assertThat(environment.getLastConnection().completeJoin().listSubmissions())
                .containsExactly(ANSWER);
        first.listener.onMessage(new ServerMessage.Receipt(1, 250_000));
        first.receiveRuling(1);
        assertThat(environment.outputs).endsWith("100 < dial c2 c", "350 < close c1 keep");
    }

    @Test
    void localLagPostponesAHedge() {
        environment.localLagMicros = 1_000_000;
        environment.advanceMillis(4000);
        assertThat(environment.outputs).containsExactly("0 < dial c1 a", "4000 < dial c2 b");
        assertThat(session.isConnected()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {CloseCodes.INVALID_TOKEN, CloseCodes.REPLACED})
    void finalCloseCodeEndsTheSession(int closeCode) {
        first.listener.onClose(closeCode);
        environment.advanceMillis(20_000);
        assertThat(environment.outputs).hasSize(1);
        assertThat(events).containsExactly(closeCode);
    }

    @Test
    void onlyLeavingGivesUpTheSeat() {
        session.reconnect();
        session.leaveRoom();
        session.reconnect();
        assertThat(environment.outputs).endsWith("0 < close c1 keep", "0 < dial c2 a", "0 < close c2 leave");
    }

    @Test
    void passOfAnEarlierSessionIsFinal() throws Exception {
        byte[] frame = """
                {"type":"prompt","question":1,"stamp":"first","prompt":1,"answer_window_ms":600,"passed":true}""".getBytes(StandardCharsets.UTF_8);
        first.listener.onMessage(ServerMessageCodec.decode(frame, 0, frame.length));
        assertThat(session.submitAnswer(1, null)).isFalse();
        environment.advanceMillis(700);
        assertThat(first.listSubmissions()).isEmpty();
    }

    @Override
    public void onProgress(ServerMessage.Progress progress) {
        events.add(progress);
    }

    @Override
    public void onRuling(ServerMessage.Ruling ruling) {
        events.add("ruling " + ruling.question());
    }

    @Override
    public void onOutcome(ServerMessage.JudgedOutcome outcome) {
        events.add("judgement " + outcome.judgementCount());
    }

    @Override
    public void onSessionEnd(int closeCode) {
        events.add(closeCode);
    }

    private void submitAnswer() {
        first.receivePrompt(1, "first", 0);
        environment.advanceMillis(250);
        session.submitAnswer(1, null);
    }
}
