package io.fairbuzz.cli.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.protocol.host.PlayerGrant;
import io.fairbuzz.protocol.host.RoomSettings;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What holds in addition behind a load balancer that routes on the {@code node} parameter. */
abstract class RoutingBalancerScenarios extends BalancerScenarios {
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
        assertPlayersMoveToTheirPrimary(100);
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
