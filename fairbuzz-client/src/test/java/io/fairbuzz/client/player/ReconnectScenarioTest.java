package io.fairbuzz.client.player;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.client.player.FakeEnvironment.FakeConnection;
import io.fairbuzz.protocol.host.HostJson;
import io.fairbuzz.protocol.player.ClientMessage;
import io.fairbuzz.protocol.player.MalformedMessageException;
import io.fairbuzz.protocol.player.ServerMessage;
import io.fairbuzz.protocol.player.ServerMessageCodec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs the scenario files that the browser SDK also runs. scenarios/reconnect/README.md has the format. */
class ReconnectScenarioTest {
    private static final ClientMessage.Join JOIN = new ClientMessage.Join("token", "session");

    private final FakeEnvironment environment = new FakeEnvironment();
    private List<String> endpoints;
    private PlayerSession session;
    private Consumer<PlayerSession> startSession = PlayerSession::start;

    static List<Path> listScenarioFiles() throws IOException {
        try (Stream<Path> files = Files.list(Path.of("../scenarios/reconnect"))) {
            return files.filter(file -> file.toString().endsWith(".txt"))
                    .sorted()
                    .toList();
        }
    }

    @ParameterizedTest
    @MethodSource("listScenarioFiles")
    void producesTheExpectedOutputs(Path file) throws Exception {
        List<String> expectedOutputs = new ArrayList<>();
        for (String line : Files.readAllLines(file)) {
            List<String> words = List.of(line.replaceFirst("#.*", "").strip().split("\\s+"));
            switch (words.get(0)) {
                case "" -> {}
                case "endpoints" -> {
                    endpoints = words.subList(1, words.size());
                    session = new PlayerSession(
                            JOIN, endpoints, environment, environment, new PlayerListener() {}, () -> 1);
                    environment.scheduleAt(0, () -> startSession.accept(session));
                }
                case "session" -> startSession = PlayerSession::startRejoin;
                case "standby" ->
                    session.setStandbyMode(StandbyMode.valueOf(words.get(1).toUpperCase(Locale.ROOT)));
                default -> {
                    environment.advanceMillis(Long.parseLong(words.get(0)) - environment.getTimeMicros() / 1000);
                    if (words.get(1).equals(">")) {
                        applyInput(words.get(2), words.subList(3, words.size()));
                    } else if (words.get(1).equals("<")) {
                        expectedOutputs.add(String.join(" ", words));
                        assertThat(environment.outputs).as("%s", file).containsAll(expectedOutputs);
                    }
                }
            }
        }
        assertThat(environment.outputs).as("%s", file).containsExactlyInAnyOrderElementsOf(expectedOutputs);
        assertThat(environment.connections)
                .flatMap(connection -> connection.sentMessages)
                .filteredOn(ClientMessage.Join.class::isInstance)
                .map(join -> ((ClientMessage.Join) join).sessionId())
                .containsOnly(JOIN.sessionId());
    }

    private void applyInput(String name, List<String> arguments) throws MalformedMessageException {
        switch (name) {
            case "answer" -> assertThat(session.submitAnswer(1, null)).isTrue();
            case "leave" -> session.leaveRoom();
            case "disconnect" -> session.disconnect();
            case "network_change" -> session.reconnect();
            default -> {
                int index = Integer.parseInt(arguments.get(0).substring(1)) - 1;
                applyConnectionInput(environment.connections.get(index), name, arguments.subList(1, arguments.size()));
            }
        }
    }

    private void applyConnectionInput(FakeConnection connection, String name, List<String> arguments)
            throws MalformedMessageException {
        Connection.Listener listener = connection.listener;
        switch (name) {
            case "open" -> connection.completeHandshake();
            case "welcome" -> {
                connection.completeHandshake();
                listener.onMessage(createWelcome(connection, arguments));
            }
            case "ping" ->
                listener.onMessage(new ServerMessage.Ping(
                        1,
                        Integer.parseInt(arguments.get(0)),
                        arguments.size() == 1 ? null : arguments.get(1).equals("permit=true"),
                        arguments.size() < 3
                                ? List.of()
                                : List.of(
                                        arguments.get(2).replace("standby=", "").split(","))));
            case "timeouts" ->
                listener.onMessage(new ServerMessage.Timeouts(
                        Integer.parseInt(arguments.get(0)), Integer.parseInt(arguments.get(1))));
            case "move" ->
                listener.onMessage(
                        new ServerMessage.Move(List.of(arguments.get(0).split(","))));
            case "close" ->
                listener.onClose(Integer.parseInt(arguments.get(0)), arguments.size() > 1 ? arguments.get(1) : "");
            case "prompt" -> listener.onMessage(new ServerMessage.Prompt(1, "stamp", "1", 120_000, 0, true));
            case "receipt" -> listener.onMessage(new ServerMessage.Receipt(1, 0));
            case "ruling" -> connection.receiveRuling(1);
            default -> throw new IllegalArgumentException("unknown input " + name);
        }
    }

    private ServerMessage createWelcome(FakeConnection connection, List<String> arguments)
            throws MalformedMessageException {
        Map<String, Object> fields =
                new HashMap<>(Map.of("type", "welcome", "room_id", "room", "player_id", "ada", "endpoints", endpoints));
        for (String argument : arguments) {
            String[] pair = argument.split("=", 2);
            String name = pair[0].equals("standby") ? "standby_endpoints" : pair[0];
            fields.put(name, name.equals("endpoint") ? pair[1] : pair[1].split(","));
        }
        fields.put(
                "node",
                fields.getOrDefault("endpoint", connection.endpoint).toString().replaceFirst(".*[/?]", ""));
        byte[] json = HostJson.encode(fields);
        return ServerMessageCodec.decode(json, 0, json.length);
    }
}
