package io.fairbuzz.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.cli.demo.ScriptedQuestion;
import io.fairbuzz.cli.demo.SimulatedRoom;
import io.fairbuzz.client.player.Connection;
import io.fairbuzz.loadtest.faults.NodeProcess;
import io.fairbuzz.loadtest.faults.TcpProxy;
import io.fairbuzz.protocol.player.ServerMessage;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults in a room whose players all use one gateway, which is not the primary. */
class GatewayFailureIT extends FaultFixture {
    private final List<Integer> closeCodes = new CopyOnWriteArrayList<>();
    private SimulatedRoom room;
    private NodeProcess gateway;

    @BeforeEach
    void selectGateway() {
        room = new SimulatedRoom(cluster);
        gateway = cluster.getNodesExcept(room.getPrimary()).getFirst();
    }

    @Test
    void redirectsPlayersWith4002WhenCutOffFromOtherNodes() throws Exception {
        seatPlayers(room, List.of(gateway), this::openRecordedConnection);
        ScriptedQuestion question = openQuestionAndAwaitReceipt(room);

        network.isolateNode(gateway);
        room.awaitRuling(question);

        assertThat(closeCodes).containsOnly(4002);
        assertThat(cluster.sendGet(gateway, room.getRulingPath(question)).status())
                .isEqualTo(503);
        network.reconnectNode(gateway);
        assertPromisesHeld(room, question);
    }

    @Test
    void keepsConnectionsThroughAnElection() throws Exception {
        seatPlayers(room, List.of(gateway), this::openRecordedConnection);
        NodeProcess primary = room.getPrimary();
        ScriptedQuestion question = openQuestionAndAwaitReceipt(room);

        primary.kill();
        room.awaitRuling(question);
        cluster.restartNode(primary);

        assertPromisesHeld(room, question);
        assertThat(closeCodes).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void waitsForPlayersWhenCutOffFromClientsOnly(boolean beforePrompt) throws Exception {
        try (TcpProxy proxy = new TcpProxy(gateway.getHttpUrl().getPort())) {
            String authority = gateway.getHttpUrl().getAuthority();
            seatPlayers(
                    room,
                    List.of(gateway),
                    (endpoint, listener) ->
                            openRecordedConnection(endpoint.replace(authority, proxy.getAddress()), listener));
            if (beforePrompt) {
                proxy.block();
            }
            ScriptedQuestion question = openQuestion(room);
            // The prompts have passed by then, and the first answer follows after 210 ms.
            Thread.sleep(100);
            proxy.block();

            assertPromisesHeld(room, question);
        }
    }

    private Connection openRecordedConnection(String endpoint, Connection.Listener listener) {
        return cluster.players().getConnector().openConnection(endpoint, new Connection.Listener() {
            @Override
            public void onOpen() {
                listener.onOpen();
            }

            @Override
            public void onMessage(ServerMessage message) {
                listener.onMessage(message);
            }

            @Override
            public void onClose(int closeCode) {
                // The standbys are on the other nodes.
                if (endpoint.contains(gateway.getHttpUrl().getAuthority())) {
                    closeCodes.add(closeCode);
                }
                listener.onClose(closeCode);
            }
        });
    }
}
