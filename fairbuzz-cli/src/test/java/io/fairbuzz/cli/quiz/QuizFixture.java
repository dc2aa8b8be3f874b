package io.fairbuzz.cli.quiz;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fairbuzz.cli.launcher.LocalCluster;
import io.fairbuzz.cli.launcher.LocalClusterOptions;
import io.fairbuzz.client.host.HostApiException;
import io.fairbuzz.client.host.HostClient;
import io.fairbuzz.client.host.HostClientOptions;
import io.fairbuzz.client.host.HostResponse;
import io.fairbuzz.core.model.RoomIds;
import io.fairbuzz.protocol.cluster.ClusterManifest;
import io.fairbuzz.protocol.host.PlayerGrant;
import io.fairbuzz.protocol.host.QuestionBody;
import io.fairbuzz.protocol.host.RoomSettings;
import io.fairbuzz.protocol.host.Ruling;
import io.fairbuzz.protocol.host.RulingVerifier;
import io.fairbuzz.protocol.host.TokenRequest;
import io.fairbuzz.server.auth.KeyFile;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Three node processes for each test class, and a new room for each test. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(120)
abstract class QuizFixture {
    /** Closes only when every player has responded, and accepts an answer at once. */
    static final QuestionBody QUESTION =
            QuestionBody.of("?").withAnswerWindowMs(120_000).withMinReactionMs(0);

    LocalCluster cluster;
    ClusterManifest manifest;
    HostClient host;
    String roomId;

    /** Grants order their endpoints differently, but an endpoint index must name one node in each room. */
    private final Map<String, List<String>> endpointsByRoom = new ConcurrentHashMap<>();

    private final HttpClient httpClient = HttpClient.newHttpClient();

    @BeforeAll
    void startCluster(@TempDir Path directory) throws Exception {
        cluster = LocalCluster.start(createOptions(directory)
                .withBasePort(Integer.getInteger("fairbuzz.basePort", LocalClusterOptions.ANY_FREE_PORTS))
                .withNodeSettings(_ -> getNodeSettings()));
        manifest = cluster.getManifest();
        host = createClient(manifest.apiKey());
    }

    HostClient createReadOnlyClient() throws IOException {
        KeyFile keys = KeyFile.read(cluster.getManifestFile().resolveSibling("keys/client-keys.json"));
        return createClient(keys.readOnlyApiKeys().getFirst());
    }

    private HostClient createClient(String apiKey) {
        return new HostClient(HostClientOptions.of(
                manifest.nodes().stream()
                        .map(node -> URI.create(node.httpUrl()))
                        .toList(),
                apiKey));
    }

    @BeforeEach
    void createRoom() throws Exception {
        roomId = host.createRoom(new RoomSettings(1_200, 30_000)).get();
    }

    @AfterAll
    void stopCluster() {
        httpClient.shutdownNow();
        host.close();
        cluster.close();
    }

    LocalClusterOptions createOptions(Path directory) {
        return LocalClusterOptions.of(directory, 3);
    }

    ScriptedConnection joinRoom(String playerId, int endpointIndex) throws Exception {
        return joinRoom(playerId, endpointIndex, "first-session");
    }

    ScriptedConnection joinRoom(String playerId, int endpointIndex, String sessionId) throws Exception {
        PlayerGrant grant = host.createTokens(roomId, List.of(playerId)).get().getFirst();
        List<String> endpoints = endpointsByRoom.computeIfAbsent(roomId, _ -> grant.endpoints());
        return ScriptedConnection.joinRoom(
                httpClient, new PlayerGrant(playerId, grant.token(), endpoints), endpointIndex, sessionId);
    }

    /** Sends the join, and does not wait for its result. */
    ScriptedConnection connectPlayer(PlayerGrant grant, int endpointIndex, String sessionId) {
        return ScriptedConnection.sendJoin(httpClient, grant, endpointIndex, sessionId);
    }

    PlayerGrant createGrant(String playerId, int lifetimeSeconds, String role) throws Exception {
        return host.createTokens(roomId, new TokenRequest(List.of(playerId), lifetimeSeconds, role))
                .get()
                .getFirst();
    }

    Map<String, String> getNodeSettings() {
        return Map.of();
    }

    String getPartition() {
        return Integer.toString(RoomIds.parseShard(roomId));
    }

    static void assertProblem(CompletableFuture<?> call, String expectedCode) {
        assertThatThrownBy(call::join)
                .cause()
                .isInstanceOfSatisfying(
                        HostApiException.class,
                        failure -> assertThat(failure.getProblem().code()).isEqualTo(expectedCode));
    }

    /** Waits for the ruling, and checks it with the offline verifier. */
    Ruling awaitRuling(int question) throws Exception {
        Ruling ruling = host.awaitRuling(roomId, question).get();
        assertThat(RulingVerifier.findDefect(List.of(ruling))).isEmpty();
        return ruling;
    }

    CompletableFuture<HostResponse> callQuestionRoute(int firstNodeIndex, String method, String suffix, byte[] body) {
        return host.sendWithRetry(firstNodeIndex, method, "/v1/rooms/" + roomId + "/questions/" + suffix, body);
    }
}
