package io.fairbuzz.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.client.player.Connection;
import io.fairbuzz.client.player.Connector;
import io.fairbuzz.client.player.PlayerListener;
import io.fairbuzz.client.player.PlayerSession;
import io.fairbuzz.client.player.StandbyMode;
import io.fairbuzz.loadtest.faults.NodeProcess;
import io.fairbuzz.loadtest.faults.Polling;
import io.fairbuzz.loadtest.link.DelayedConnection;
import io.fairbuzz.loadtest.link.DelayedConnector;
import io.fairbuzz.protocol.host.PlayerGrant;
import io.fairbuzz.protocol.host.QuestionBody;
import io.fairbuzz.protocol.host.RoomSettings;
import io.fairbuzz.protocol.host.TokenRequest;
import io.fairbuzz.protocol.player.ServerMessage;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A proxy stalls a few main connections of one node as a buzzer question opens, and spares new ones. The fastest player's
 * is among them, and that player must win, with a standby or without.
 */
class PartialStallIT extends FaultFixture {
    private static final Duration LINK_MEASUREMENT = Duration.ofSeconds(9);
    private static final long ONE_WAY_MICROS = 7500;
    private static final int NEVER_ANSWERS = -1;

    private final List<Client> clients = new ArrayList<>();

    @ParameterizedTest
    @EnumSource(names = {"ALWAYS", "OFF"})
    void fastestPlayerWinsIfTwoOfSixConnectionsStallAndTheOtherIsReset(StandbyMode mode) throws Exception {
        for (int trial = 0; trial < 3; trial++) {
            String roomId = createRivals(mode);
            List<String> otherIds =
                    IntStream.range(0, 5).mapToObj(index -> "p" + index).toList();
            for (PlayerGrant grant :
                    cluster.host().createTokens(createEmptyRoom(), otherIds).join()) {
                joinClient(grant, cluster.getNodes().getFirst(), NEVER_ANSWERS, mode);
            }

            List<DelayedConnection> stalled = stallConnections(6, 2, 2_600_000);
            cluster.players().scheduleAfter(300_000, stalled.getLast()::reset);

            assertFastestWins(roomId);
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"ALWAYS", "OFF"})
    void fastestPlayerWinsIfTheOtherStalledConnectionsShareASpectatorToken(StandbyMode mode) throws Exception {
        for (int trial = 0; trial < 4; trial++) {
            String roomId = createRivals(mode);
            TokenRequest request = new TokenRequest(List.of("screen"), 3600, TokenRequest.SPECTATOR);
            PlayerGrant grant =
                    cluster.host().createTokens(roomId, request).join().getFirst();
            for (int index = 0; index < 19; index++) {
                joinClient(grant, cluster.getNodes().getFirst(), NEVER_ANSWERS, mode);
            }

            stallConnections(20, 5, 2_500_000);

            assertFastestWins(roomId);
        }
    }

    private String createEmptyRoom() {
        return cluster.host().createRoom(RoomSettings.DEFAULT).join();
    }

    /** Seats {@code fastest} on the first node and {@code slower} on the last. */
    private String createRivals(StandbyMode mode) throws Exception {
        String roomId = createEmptyRoom();
        List<PlayerGrant> grants = cluster.host()
                .createTokens(roomId, List.of("fastest", "slower"))
                .join();
        joinClient(grants.getFirst(), cluster.getNodes().getFirst(), 250_000, mode);
        joinClient(grants.getLast(), cluster.getNodes().getLast(), 400_000, mode);
        return roomId;
    }

    private void joinClient(PlayerGrant grant, NodeProcess gateway, long reactionMicros, StandbyMode mode)
            throws Exception {
        List<String> endpoints = grant.endpoints().stream()
                .sorted(Comparator.comparing(endpoint -> !isEndpointOf(gateway, endpoint)))
                .toList();
        Client client = new Client(reactionMicros, mode);
        cluster.players().joinRoomFirstTime(grant.token(), endpoints, client, client);
        Polling.waitUntil(client.session::isDone, "the welcome of " + grant.playerId(), TIMEOUT);
        clients.add(client);
    }

    /** Once the links are measured, stalls the first {@code stalledCount} of the first node's main connections. */
    private List<DelayedConnection> stallConnections(int expectedCount, int stalledCount, long durationMicros)
            throws Exception {
        Thread.sleep(LINK_MEASUREMENT);
        return callOnPlayerThread(() -> {
            List<DelayedConnection> connections = clients.stream()
                    .flatMap(client -> client.mainConnections.stream())
                    .filter(connection -> connection.isJoined()
                            && isEndpointOf(cluster.getNodes().getFirst(), connection.getEndpoint()))
                    .toList();
            assertThat(connections).hasSize(expectedCount);
            List<DelayedConnection> stalled = connections.subList(0, stalledCount);
            stalled.forEach(
                    connection -> connection.stallUntil(cluster.players().getTimeMicros() + durationMicros));
            return stalled;
        });
    }

    /** Plays one question, after which every client leaves. */
    private void assertFastestWins(String roomId) {
        cluster.host()
                .openQuestion(roomId, 1, QuestionBody.of("Buzz!").withCloseAfter(1, 0))
                .join();
        assertThat(cluster.host().awaitRuling(roomId, 1).join().winner()).isEqualTo("fastest");
        for (Client client : clients) {
            cluster.players().execute(client.session.join()::leaveRoom);
        }
        clients.clear();
    }

    private boolean isEndpointOf(NodeProcess node, String endpoint) {
        return cluster.processes().getNodeByEndpoint(URI.create(endpoint)) == node;
    }

    private <T> T callOnPlayerThread(Supplier<T> call) {
        return CompletableFuture.supplyAsync(call, cluster.players()).join();
    }

    private final class Client implements PlayerListener, Connector {
        final CompletableFuture<PlayerSession> session = new CompletableFuture<>();
        final List<DelayedConnection> mainConnections = new ArrayList<>();
        private final DelayedConnector link =
                new DelayedConnector(cluster.players().getConnector(), cluster.players(), _ -> ONE_WAY_MICROS);
        private final long reactionMicros;
        private final StandbyMode mode;

        Client(long reactionMicros, StandbyMode mode) {
            this.reactionMicros = reactionMicros;
            this.mode = mode;
        }

        @Override
        public Connection openConnection(String endpoint, Connection.Listener listener) {
            mainConnections.add(link.openConnection(endpoint, listener));
            return mainConnections.getLast();
        }

        @Override
        public Connection openStandbyConnection(String endpoint, Connection.Listener listener) {
            return link.openConnection(endpoint, listener);
        }

        @Override
        public void onWelcome(PlayerSession source, ServerMessage.Welcome welcome) {
            source.setStandbyMode(mode);
            session.complete(source);
        }

        @Override
        public void onPrompt(PlayerSession source, ServerMessage.Prompt prompt) {
            if (reactionMicros != NEVER_ANSWERS) {
                cluster.players()
                        .scheduleAfter(
                                reactionMicros, () -> source.submitAnswer(prompt.question(), reactionMicros, null));
            }
        }
    }
}
