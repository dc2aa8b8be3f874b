package io.fairbuzz.client.player;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.client.player.FakeEnvironment.FakeConnection;
import io.fairbuzz.protocol.player.ClientMessage;
import io.fairbuzz.protocol.player.ServerMessage;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Every frame and close code on a standby, before, during and after its promotion. Both Java clients share this session. */
class StandbyPhasesTest {
    enum Phase {
        IDLE,
        PROMOTING,
        PROMOTED
    }

    private static final Map<String, ServerMessage> FRAMES_BY_CALLBACK = Map.ofEntries(
            Map.entry("onPrompt", createPrompt(2)),
            Map.entry("onCutoff", new ServerMessage.Cutoff(1, 50_000_000)),
            Map.entry("onProgress", new ServerMessage.Progress(1, 1, 2, 900)),
            Map.entry("onReceipt", new ServerMessage.Receipt(1, 300_000)),
            Map.entry("onRefusal", new ServerMessage.Refusal(1, "late", "")),
            Map.entry(
                    "onRuling",
                    new ServerMessage.Ruling(
                            1, "00", null, 0, List.of(), new ServerMessage.Outcome("no_answer", null, null, null))),
            Map.entry("onOutcome", new ServerMessage.JudgedOutcome(1, 1, true, null, null, List.of())),
            Map.entry("onStandings", new ServerMessage.Standings(null, 1, 0, 0, List.of(), null)),
            Map.entry("onRecap", new ServerMessage.Recap(2, "1", 60_000, null, false)),
            Map.entry("onMedia", new ServerMessage.MediaList(1, List.of())),
            Map.entry("onHostMessage", new ServerMessage.Message(1, "1")),
            Map.entry("onFrameError", new ServerMessage.FrameError("invalid_field", "")));

    /** The close codes and reasons that end the session in every phase. */
    private static final List<String> EVICTIONS = List.of("4001 removed", "4001 banned", "4003 ");

    private static final List<String> OTHER_CLOSES = List.of(
            "4001 room_closed",
            "4001 token_expired",
            "4001 unknown room",
            "4002 stale_join",
            "4002 same_node",
            "4002 no_standby",
            "4002 overloaded",
            "4002 idle_timeout",
            "4004 ",
            "1000 ",
            "1001 ",
            "1006 ",
            "1009 ");

    private final FakeEnvironment environment = new FakeEnvironment();
    private final List<String> callbacks = new ArrayList<>();
    private final PlayerListener listener = (PlayerListener) Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {PlayerListener.class},
            (proxy, method, arguments) -> callbacks.add(method.getName()));
    private FakeConnection main;
    private FakeConnection standby;

    static Stream<Arguments> listFrameCases() {
        return combineWithPhases(FRAMES_BY_CALLBACK.keySet().stream().sorted());
    }

    static Stream<Arguments> listCloseCases() {
        return combineWithPhases(Stream.concat(EVICTIONS.stream(), OTHER_CLOSES.stream()));
    }

    @ParameterizedTest
    @MethodSource("listFrameCases")
    void deliversAFrame(Phase phase, String callback) {
        enterPhase(phase);
        standby.listener.onMessage(FRAMES_BY_CALLBACK.get(callback));

        assertThat(callbacks).containsExactly(callback);
    }

    @ParameterizedTest
    @MethodSource("listCloseCases")
    void endsOrContinuesAfterAClose(Phase phase, String close) {
        enterPhase(phase);
        standby.listener.onClose(Integer.parseInt(close.substring(0, 4)), close.substring(5));
        int connectionCount = environment.connections.size();
        environment.advanceMillis(11_000);

        boolean endsSession = EVICTIONS.contains(close) || (phase != Phase.IDLE && close.startsWith("4001"));
        assertThat(callbacks).isEqualTo(endsSession ? List.of("onSessionEnd") : List.of());
        assertThat(environment.connections.size() == connectionCount).isEqualTo(endsSession);
    }

    @Test
    void replacesAStalledConnectionAlthoughQuestionsFollowWithoutAPause() {
        enterPhase(Phase.PROMOTED);
        for (int question = 1; question <= 2; question++) {
            assertThat(environment.outputs).noneMatch(output -> output.contains("close c1"));
            standby.receiveRuling(question);
            standby.listener.onMessage(createPrompt(question + 1));
            environment.advanceMillis(2_000);
            standby.listener.onMessage(new ServerMessage.Ping(2, 60_000));
        }
        assertThat(environment.outputs).anyMatch(output -> output.endsWith("close c1 keep"));
        environment.advanceMillis(40_000);
        environment.getLastConnection().completeHandshake();

        assertThat(environment.outputs.get(environment.outputs.size() - 1)).contains("standby");
    }

    /** Opens question 1. Unless {@code phase} is idle, the main connection then stalls until the promotion. */
    private void enterPhase(Phase phase) {
        new PlayerSession(
                        new ClientMessage.Join("token", "session"),
                        List.of("a", "b", "c"),
                        environment,
                        environment,
                        listener,
                        () -> 1)
                .start();
        main = sendWelcome(environment.getLastConnection(), "a");
        environment.advanceMillis(1_100);
        standby = sendWelcome(environment.connections.get(1), "b");
        main.listener.onMessage(createPrompt(1));
        if (phase != Phase.IDLE) {
            main.listener.onMessage(new ServerMessage.Ping(2, 100));
            environment.advanceMillis(1_200);
        }
        assertThat(standby.sentMessages.stream().anyMatch(ClientMessage.Promote.class::isInstance))
                .isEqualTo(phase != Phase.IDLE);
        if (phase == Phase.PROMOTED) {
            sendWelcome(standby, "b");
        }
        callbacks.clear();
    }

    private static FakeConnection sendWelcome(FakeConnection connection, String node) {
        connection.completeHandshake();
        connection.listener.onMessage(new ServerMessage.Welcome(
                "room", "player", List.of(), node, false, node, List.of(node.equals("a") ? "b" : "c")));
        connection.listener.onMessage(new ServerMessage.Ping(1, 60_000));
        return connection;
    }

    private static ServerMessage createPrompt(int question) {
        return new ServerMessage.Prompt(question, "stamp", "1", 60_000, 0, true);
    }

    private static Stream<Arguments> combineWithPhases(Stream<String> values) {
        return values.flatMap(value -> Stream.of(Phase.values()).map(phase -> Arguments.of(phase, value)));
    }
}
