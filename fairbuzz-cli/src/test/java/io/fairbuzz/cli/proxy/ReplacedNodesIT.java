package io.fairbuzz.cli.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.protocol.host.PlayerGrant;
import io.fairbuzz.protocol.host.RoomSettings;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Endpoints with a shared {@code client.url} depend on no node, so they prevent no drain. */
@Tag("slow")
class ReplacedNodesIT extends BalancedClusterFixture {
    @Override
    BalancerProcess startProxy(Path directory, int port, List<String> nodeAddresses) throws Exception {
        return BalancerProcess.startHaproxy(directory, port, nodeAddresses, config -> config);
    }

    @Override
    int getNodeCount() {
        return 3;
    }

    @Test
    void endpointsOutliveEveryNodeThatTheyName() throws Exception {
        String roomId = host.createRoom(RoomSettings.DEFAULT).join();
        List<String> roomEndpoints = host.getRoom(roomId).join().endpoints();
        List<PlayerGrant> grants = host.createTokens(roomId, List.of("a", "b")).join();

        List<String> addedNodeIds = cluster.addNodes(3);
        runCommand("drain", "n1", "n2", "n3", "--timeout-s=150");
        List.of("n1", "n2", "n3").forEach(cluster::stopNode);

        assertThat(joinPlayer(
                                grants.getFirst().token(),
                                grants.getFirst().endpoints().subList(0, 1),
                                0)
                        .join()
                        .node())
                .isIn(addedNodeIds);
        assertThat(joinPlayer(grants.getLast().token(), roomEndpoints, 0).join().node())
                .isIn(addedNodeIds);
    }
}
