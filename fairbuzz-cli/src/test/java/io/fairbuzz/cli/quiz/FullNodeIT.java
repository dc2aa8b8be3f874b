package io.fairbuzz.cli.quiz;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.protocol.host.PlayerGrant;
import io.fairbuzz.protocol.player.CloseCodes;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class FullNodeIT extends QuizFixture {
    private static final int MAX_CONNECTION_COUNT = 200;

    @Override
    Map<String, String> getNodeSettings() {
        return Map.of(
                "client.max_connections", Integer.toString(MAX_CONNECTION_COUNT), "cluster.rebalance_players", "false");
    }

    @Test
    void probeSucceedsWhileOnlySeatedPlayersCanJoin() throws Exception {
        List<PlayerGrant> grants = host.createTokens(
                        roomId,
                        IntStream.range(0, MAX_CONNECTION_COUNT)
                                .mapToObj(index -> "player" + index)
                                .toList())
                .get();
        String endpoint = grants.getFirst().endpoints().getFirst();
        assertThat(joinUntilRefused(grants, endpoint)).isEqualTo(CloseCodes.TRY_NEXT_ENDPOINT);

        HttpRequest probe = HttpRequest.newBuilder(URI.create(endpoint.replaceFirst("ws", "http")))
                .version(HttpClient.Version.HTTP_1_1)
                .build();
        int status = 0;
        try (HttpClient client = HttpClient.newHttpClient()) {
            // The refusal may count as an overload for 500 ms.
            for (int attempt = 0; attempt < 50 && status != 200; attempt++) {
                Thread.sleep(200);
                status = client.send(probe, HttpResponse.BodyHandlers.discarding())
                        .statusCode();
            }
        }
        assertThat(status).isEqualTo(200);
    }

    /** Returns the close code of the first refused join. */
    private int joinUntilRefused(List<PlayerGrant> grants, String endpoint) throws Exception {
        for (PlayerGrant grant : grants) {
            var connection = connectPlayer(
                    new PlayerGrant(grant.playerId(), grant.token(), List.of(endpoint)), 0, "first-session");
            while (connection.frames.stream()
                    .noneMatch(frame -> frame.get("type").asText().equals("welcome"))) {
                if (connection.closeCode.isDone()) {
                    return connection.closeCode.get();
                }
                Thread.sleep(5);
            }
        }
        throw new AssertionError("the node admitted all " + grants.size() + " players");
    }
}
