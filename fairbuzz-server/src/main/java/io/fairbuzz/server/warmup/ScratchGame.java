package io.fairbuzz.server.warmup;

import io.fairbuzz.protocol.host.CreatedRoom;
import io.fairbuzz.protocol.host.HostJson;
import io.fairbuzz.protocol.host.PlayerGrant;
import io.fairbuzz.protocol.host.TokenResponse;
import io.fairbuzz.protocol.player.ClientMessage;
import io.fairbuzz.protocol.player.MalformedMessageException;
import io.fairbuzz.protocol.player.ServerMessage;
import io.fairbuzz.protocol.show.CreatedShow;
import io.fairbuzz.protocol.show.ShowRequest;
import io.fairbuzz.server.cluster.map.Member;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Hosts and plays rooms on a {@link ScratchCluster}, with every common kind of input and without waiting. */
final class ScratchGame implements AutoCloseable {
    private static final int ROOM_COUNT = 24;
    private static final int SMALL_ROOM_SIZE = 4;

    /** Large enough for the merging path of the JDK's sort. */
    private static final int LARGE_ROOM_SIZE = 70;

    /** One round in this many is a question of a show that has all rooms. */
    private static final int SHOW_PERIOD = 3;

    private record Player(String token, ScratchConnection connection) {}

    private final SplittableRandom random = new SplittableRandom(1);
    private final ScratchCluster cluster;
    private final List<ScratchConnection> hosts = new ArrayList<>();
    private final List<String> roomIds = new ArrayList<>();
    private final List<Player> players = new ArrayList<>();

    private String showPath = "";

    ScratchGame(ScratchCluster cluster) {
        this.cluster = cluster;
    }

    void seatPlayers() throws IOException, MalformedMessageException {
        for (Member member : cluster.getMembers()) {
            ScratchConnection host = new ScratchConnection(member);
            hosts.add(host);
            // The port closes a connection without a request after 10 s, and seating can take longer.
            sendRequest(host, "GET", "/openapi.yaml", "");
            host.readResponse();
        }
        List<PlayerGrant> grants = new ArrayList<>();
        for (int index = 0; index < ROOM_COUNT; index++) {
            String roomId = HostJson.decode(callApi("POST", "/v1/rooms", "{}"), CreatedRoom.class)
                    .roomId();
            roomIds.add(roomId);
            String body = IntStream.range(0, index == 0 ? LARGE_ROOM_SIZE : SMALL_ROOM_SIZE)
                    .mapToObj(playerIndex -> "\"p" + playerIndex + "\"")
                    .collect(Collectors.joining(",", "{\"player_ids\":[", "]}"));
            grants.addAll(HostJson.decode(callApi("POST", "/v1/rooms/" + roomId + "/tokens", body), TokenResponse.class)
                    .tokens());
        }
        String showBody = new String(HostJson.encode(ShowRequest.ofRooms(roomIds)), StandardCharsets.UTF_8);
        showPath = "/v1/shows/"
                + HostJson.decode(callApi("POST", "/v1/shows", showBody), CreatedShow.class)
                        .showId();
        // Players connect last, because nothing answers their pings before the first round.
        for (PlayerGrant grant : grants) {
            players.add(connectPlayer(grant.token()));
        }
        for (Player player : players) {
            player.connection().readMessage(ServerMessage.Welcome.class);
        }
    }

    void playRound(int question) throws IOException, MalformedMessageException {
        List<String> questionPaths = question % SHOW_PERIOD == 0 ? openShowQuestion(question) : openQuestions(question);
        for (int index = 0; index < questionPaths.size(); index++) {
            sendRequest(getHost(index), "GET", questionPaths.get(index) + "/ruling?wait_ms=5000", "");
        }
        reconnectPlayer(random.nextInt(players.size()));
        List<ClientMessage> answers = new ArrayList<>();
        for (Player player : players) {
            answers.add(respondToPrompt(player.connection()));
        }
        for (Player player : players) {
            player.connection().readMessage(ServerMessage.Ruling.class);
        }
        for (int index = 0; index < questionPaths.size(); index++) {
            getHost(index).readResponse();
        }
        callApi("GET", questionPaths.getLast() + "/ruling?limit=10", "");

        int index = random.nextInt(players.size());
        players.get(index).connection().sendMessage(answers.get(index));
        players.get(index).connection().leaveRoom();
        reconnectPlayer(index);
    }

    private void reconnectPlayer(int index) throws IOException, MalformedMessageException {
        players.get(index).connection().close();
        players.set(index, connectPlayer(players.get(index).token()));
        players.get(index).connection().readMessage(ServerMessage.Welcome.class);
    }

    @Override
    public void close() throws IOException {
        for (Player player : players) {
            player.connection().close();
        }
        for (ScratchConnection host : hosts) {
            host.close();
        }
    }

    private static String createQuestionBody(int question) {
        return "{\"prompt\":{\"text\":\"warm-up\",\"round\":" + question
                + "},\"answer_window_ms\":1000,\"min_reaction_ms\":1"
                + (question % 2 == 0 ? ",\"correct_choices\":[\"a\",\"\\u00e9\"]" : "")
                + (question % 4 == 0
                        ? ",\"grading\":\"text\",\"points\":{\"win\":1,\"speed\":100},\"reveal\":true"
                        : "")
                + (question % 5 == 0 ? ",\"close_after\":{\"answer_count\":1,\"trailing_ms\":10}}" : "}");
    }

    /** Returns the path of the show's question, which is each room's {@code question}. */
    private List<String> openShowQuestion(int question) throws IOException {
        String path = showPath + "/questions/" + question / SHOW_PERIOD;
        callApi("PUT", path, createQuestionBody(question));
        return List.of(path);
    }

    /** Returns the path of the question in each room. */
    private List<String> openQuestions(int question) throws IOException {
        String body = createQuestionBody(question);
        ScratchConnection host = getHost(question);
        List<List<String>> groups =
                roomIds.stream().gather(Gatherers.windowFixed(3)).toList();
        // Each group's first room opens alone, and the others in a batch.
        for (List<String> group : groups) {
            sendRequest(host, "PUT", getQuestionPath(group.getFirst(), question), body);
            String rooms = group.stream()
                    .skip(1)
                    .map(roomId -> "{\"room_id\":\"" + roomId + "\",\"question\":" + question + "}")
                    .collect(Collectors.joining(","));
            // A withheld ruling would add a whole answer window to the round.
            sendRequest(
                    host,
                    "POST",
                    "/v1/questions",
                    "{\"rooms\":[" + rooms + "],\"body\":" + body + ",\"publish\":\"immediately\"}");
        }
        for (int index = 0; index < 2 * groups.size(); index++) {
            host.readResponse();
        }
        return roomIds.stream().map(roomId -> getQuestionPath(roomId, question)).toList();
    }

    private ScratchConnection getHost(int index) {
        return hosts.get(index % hosts.size());
    }

    private static String getQuestionPath(String roomId, int question) {
        return "/v1/rooms/" + roomId + "/questions/" + question;
    }

    /** Reactions stay within the upper bound's tolerance of 20 ms, so they are valid at once. A few are false starts. */
    private ClientMessage respondToPrompt(ScratchConnection connection) throws IOException, MalformedMessageException {
        ServerMessage.Prompt prompt = connection.readMessage(ServerMessage.Prompt.class);
        connection.sendMessage(new ClientMessage.Displayed(prompt.question()));
        ClientMessage answer = new ClientMessage.Answer(
                prompt.question(), prompt.stamp(), random.nextInt(20_000), random.nextBoolean() ? "a" : null);
        int behavior = random.nextInt(16);
        connection.sendMessage(behavior == 0 ? new ClientMessage.Pass(prompt.question()) : answer);
        if (behavior == 1) {
            connection.sendMessage(answer);
        }
        return answer;
    }

    private Player connectPlayer(String token) throws IOException {
        List<Member> members = cluster.getMembers();
        ScratchConnection connection = new ScratchConnection(members.get(random.nextInt(members.size())));
        connection.joinRoom(token);
        return new Player(token, connection);
    }

    private byte[] callApi(String method, String path, String body) throws IOException {
        sendRequest(hosts.getFirst(), method, path, body);
        return hosts.getFirst().readResponse();
    }

    private void sendRequest(ScratchConnection host, String method, String path, String body) throws IOException {
        host.sendRequest(method, path, "Authorization: Bearer " + cluster.getApiKey(), body);
    }
}
