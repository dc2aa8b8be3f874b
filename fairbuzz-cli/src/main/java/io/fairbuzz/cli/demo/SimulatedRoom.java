package io.fairbuzz.cli.demo;

import io.fairbuzz.client.host.HostResponse;
import io.fairbuzz.client.player.Connector;
import io.fairbuzz.loadtest.faults.NodeProcess;
import io.fairbuzz.loadtest.faults.Polling;
import io.fairbuzz.loadtest.link.DelayedConnector;
import io.fairbuzz.protocol.host.PlayerGrant;
import io.fairbuzz.protocol.host.QuestionBody;
import io.fairbuzz.protocol.host.RoomSettings;
import io.fairbuzz.protocol.host.Ruling;
import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/** A room whose host and players are simulated over the public interface. One thread calls it. */
public final class SimulatedRoom {
    private static final int ANSWER_WINDOW_MS = 2000;
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private final DemoCluster cluster;
    private final String roomId;
    private final List<PlayerProfile> profiles = new ArrayList<>();
    private final List<SimulatedPlayer> players = new ArrayList<>();
    private final Map<Integer, ScriptedQuestion> questionsByNumber = new ConcurrentHashMap<>();

    public SimulatedRoom(DemoCluster cluster) {
        this.cluster = cluster;
        this.roomId = cluster.host().createRoom(RoomSettings.DEFAULT).join();
    }

    public String getRoomId() {
        return roomId;
    }

    public NodeProcess getPrimary() {
        return cluster.processes().getNode(cluster.host().getRoom(roomId).join().primary());
    }

    public PlayerGrant createGrant(String playerId) {
        return cluster.host().createTokens(roomId, List.of(playerId)).join().getFirst();
    }

    /** Starts to join a player, first at {@code gateway}. {@code transport} opens the sockets behind its link. */
    public void addPlayer(PlayerProfile profile, NodeProcess gateway, Connector transport) {
        PlayerGrant grant = createGrant(profile.playerId());
        List<String> endpoints = grant.endpoints().stream()
                .sorted(Comparator.comparing(
                        endpoint -> cluster.processes().getNodeByEndpoint(URI.create(endpoint)) != gateway))
                .toList();
        SimulatedPlayer player = new SimulatedPlayer(profile, cluster.players(), questionsByNumber);
        Connector link = new DelayedConnector(transport, cluster.players(), _ -> profile.rttMs() * 1000L / 2, player);
        cluster.players().joinRoomFirstTime(grant.token(), endpoints, player, link);
        profiles.add(profile);
        players.add(player);
    }

    public void waitUntilSeated() throws IOException, InterruptedException {
        Polling.waitUntil(
                () -> players.stream().allMatch(player -> player.firstWelcome.isDone()), "every welcome", TIMEOUT);
    }

    /** Opens the next question. {@code plans} has one element for each player, in the order of {@link #addPlayer}. */
    public ScriptedQuestion openQuestion(String promptText, List<AnswerPlan> plans) {
        List<PlayerHistory> histories = IntStream.range(0, profiles.size())
                .mapToObj(index -> new PlayerHistory(profiles.get(index), plans.get(index)))
                .toList();
        ScriptedQuestion question = new ScriptedQuestion(
                questionsByNumber.size() + 1, cluster.players().getTimeMicros(), histories);
        questionsByNumber.put(question.number(), question);
        QuestionBody body = QuestionBody.of(Map.of("text", promptText)).withAnswerWindowMs(ANSWER_WINDOW_MS);
        cluster.host().openQuestion(roomId, question.number(), body).join();
        return question;
    }

    /** Waits until every player has read a reply and a ruling, and returns the ruling from the host API. */
    public Ruling awaitRuling(ScriptedQuestion question) throws IOException, InterruptedException {
        for (PlayerHistory history : question.histories()) {
            String description =
                    "the reply and ruling of " + history.profile.playerId() + " for question " + question.number();
            Polling.waitUntil(() -> history.hasReply() && history.hasRuling(), description, TIMEOUT);
        }
        return cluster.host()
                .getRuling(roomId, question.number())
                .join()
                .orElseThrow(() ->
                        new IOException("202 for question " + question.number() + " after players saw its ruling"));
    }

    public String getRulingPath(ScriptedQuestion question) {
        return "/v1/rooms/" + roomId + "/questions/" + question.number() + "/ruling";
    }

    /** Reads the ruling from the store of every node, all of which must be up, and describes each broken promise. */
    public List<String> findViolations(ScriptedQuestion question) throws IOException, InterruptedException {
        Ruling ruling = awaitRuling(question);
        List<String> violations = question.findViolations(ruling);
        String target = getRulingPath(question) + "?replica=local";
        List<HostResponse> responses = new ArrayList<>();
        for (NodeProcess node : cluster.getNodes()) {
            Polling.waitUntil(
                    () -> cluster.sendGet(node, target).status() != 503, "the ruling on node " + node, TIMEOUT);
            responses.add(cluster.sendGet(node, target));
        }
        if (responses.stream()
                                .map(response -> ByteBuffer.wrap(response.body()))
                                .distinct()
                                .count()
                        > 1
                || !responses.getFirst().decodeBody(Ruling.class).equals(ruling)) {
            violations.add("the nodes store different rulings for question " + question.number());
        }
        return violations;
    }
}
