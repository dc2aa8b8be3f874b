package io.fairbuzz.cli.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.protocol.host.PlayerGrant;
import io.fairbuzz.protocol.host.RoomSettings;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What holds in addition behind a load balancer that routes on the {@code node} parameter. */
abstract class RoutingBalancerScenarios extends BalancerScenarios {
    /** A cluster with under 256 players moves nobody. */
    private static final int PLAYER_COUNT = 300;

    @Test
    void eachEndpointReachesItsNodeAndAnUnknownOneReachesAny() {
        String roomId = host.createRoom(RoomSettings.DEFAULT).join();
        for (String nodeId : List.of("n4", "n4", "n2", "n1", "n1", "n3")) {
            assertThat(joinNode(roomId, nodeId)).isEqualTo(nodeId);
        }
        for (String nodeId : List.of("n6", "unknown", "", "any", "%00")) {
            assertThat(joinNode(roomId, nodeId)).isIn("n1", "n2", "n3", "n4");
        }
    }

    @Test
    void playersOfThePlainUrlMoveToTheirPrimary() throws Exception {
        String roomId = host.createRoom(RoomSettings.DEFAULT).join();
        String primary = host.getRoom(roomId).join().primary();
        List<String> playerIds =
                IntStream.range(0, PLAYER_COUNT).mapToObj(index -> "p" + index).toList();

        host.createTokens(roomId, playerIds).join().stream()
                .map(grant -> joinPlayer(grant.token(), getBalancerEndpoints(), 200_000))
                .toList()
                .forEach(CompletableFuture::join);

        waitForStatus(
                "all players to be on " + primary,
                status -> status.nodes().stream()
                        .allMatch(node -> node.playerCount() == (node.nodeId().equals(primary) ? PLAYER_COUNT : 0)));
    }

    private String joinNode(String roomId, String nodeId) {
        PlayerGrant grant = host.createTokens(roomId, List.of("p" + System.nanoTime()))
                .join()
                .getFirst();
        return joinPlayer(grant.token(), List.of(getBalancerEndpoints().getFirst() + "?node=" + nodeId), 200_000)
                .join()
                .node();
    }
}
