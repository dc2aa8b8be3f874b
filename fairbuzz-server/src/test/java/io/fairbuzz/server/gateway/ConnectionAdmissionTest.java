package io.fairbuzz.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.protocol.player.ClientMessage;
import io.fairbuzz.protocol.player.CloseCodes;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A port of 100 connections, so that counts are percentages. */
@Timeout(60)
class ConnectionAdmissionTest extends SocketServerFixture {
    ConnectionAdmissionTest() {
        super(true, false);
    }

    @BeforeEach
    @Override
    void startDefaultServer() throws IOException {
        startServer(100, Duration.ofSeconds(30));
    }

    @Test
    void playerReplacesTheNewestSpectatorOfAFullPort() throws Exception {
        RawWebSocket newestSpectator = completeJoins(SPECTATOR_JOIN, 95);
        assertRefused(SPECTATOR_JOIN);

        joinPlayer();

        assertThat(newestSpectator.readCloseCode()).isEqualTo(CloseCodes.TRY_NEXT_ENDPOINT);
        assertThat(loop.getAdmission().isFullOfPlayers()).isFalse();
        assertThat(loop.getAdmission().isReserveInUse()).isFalse();
        assertRefused(SPECTATOR_JOIN);
    }

    @Test
    void congestedPortPacesItsConnections() throws Exception {
        long startMicros = GatewayEventLoop.getNowMicros();
        loop.getAdmission().recordCongestion(startMicros + 60_000_000);
        for (int index = 0; index < 30; index++) {
            connectClient();
        }

        joinPlayer();

        assertThat(GatewayEventLoop.getNowMicros() - startMicros).isGreaterThanOrEqualTo(300_000);
        assertThat(loop.getAdmission().pacedConnections.count()).isEqualTo(31);
    }

    @Test
    void fullPortDropsStandbysBeforeSpectators() throws Exception {
        RawWebSocket olderStandby = completeJoins(STANDBY_JOIN, 1);
        RawWebSocket newerStandby = completeJoins(STANDBY_JOIN, 1);
        completeJoins(SPECTATOR_JOIN, 93);
        assertThat(server.getPlayerConnectionCount()).isEqualTo(93);
        assertThat(getStandbyCount()).isEqualTo(2);
        assertRefused(STANDBY_JOIN);

        joinPlayer();
        assertThat(newerStandby.readCloseCode()).isEqualTo(CloseCodes.TRY_NEXT_ENDPOINT);
        RawWebSocket newestSpectator = completeJoin(SPECTATOR_JOIN);
        assertThat(olderStandby.readCloseCode()).isEqualTo(CloseCodes.TRY_NEXT_ENDPOINT);
        joinPlayer();

        assertThat(newestSpectator.readCloseCode()).isEqualTo(CloseCodes.TRY_NEXT_ENDPOINT);
        assertThat(getStandbyCount()).isZero();
    }

    @Test
    void promotedStandbyKeepsItsSlotAndCountsAsAPlayer() throws Exception {
        completeJoin(STANDBY_JOIN);
        PlayerChannel promoted = channels.take();
        loop.submit(promoted::recordPromotion).get();

        completeJoins(JOIN, 97);

        assertRefused(JOIN);
        assertThat(server.getPlayerConnectionCount()).isEqualTo(98);
        assertThat(getStandbyCount()).isZero();
    }

    @Test
    void handshakesReplaceStandbysWithoutAnOverload() throws Exception {
        completeJoins(STANDBY_JOIN, 95);
        List<RawWebSocket> returningPlayers = new ArrayList<>();
        for (int index = 0; index < 50; index++) {
            returningPlayers.add(connectClient().upgradeConnection());
        }

        for (RawWebSocket player : returningPlayers) {
            player.sendMessage(JOIN);
            assertThat(player.readMessage()).isEqualTo(WELCOME);
        }
        assertThat(loop.getAdmission().isRefusingSeatedPlayers(GatewayEventLoop.getNowMicros()))
                .isFalse();
    }

    @Test
    void portFullOfPlayersIsOverloadedOnlyOnceItsReserveIsExhausted() throws Exception {
        completeJoins(JOIN, 95);
        assertThat(isOverloaded()).isFalse();
        assertThat(loop.getAdmission().isFullOfPlayers()).isTrue();
        assertThat(loop.getAdmission().isReserveInUse()).isFalse();

        completeJoins(JOIN, 3);

        assertThat(isOverloaded()).isTrue();
        assertThat(loop.getAdmission().isReserveInUse()).isTrue();
        assertRefused(JOIN);
    }

    @Test
    void evictionOfAHandshakeIsAnOverloadOfEveryEventLoop() throws Exception {
        server.close();
        eventLoopCount = 2;
        startDefaultServer();
        completeJoins(JOIN, 95);
        long beforeEvictionMicros = GatewayEventLoop.getNowMicros();

        for (int index = 0; index < 5; index++) {
            connectClient().upgradeConnection();
        }

        assertThat(loops)
                .hasSize(2)
                .allSatisfy(eventLoop -> assertThat(eventLoop
                                .submit(() -> eventLoop.isOverloaded(beforeEvictionMicros))
                                .get())
                        .isTrue());
    }

    @Test
    void clientThatDelaysItsCloseHoldsNoSlot() throws Exception {
        completeJoins(JOIN, 98);
        PlayerChannel closing = channels.take();
        loop.submit(() -> closing.close(CloseCodes.TRY_NEXT_ENDPOINT, "overloaded"))
                .get();

        joinPlayer();

        assertRefused(JOIN);
    }

    @Test
    void hostsAndLaterPlayersLeaveConnectionsForHealthChecks() throws Exception {
        for (int index = 0; index < 6; index++) {
            connectClient().sendRequest("/v1/feeds", "Authorization: key\r\n");
        }
        completeJoins(JOIN, 92);

        assertRefused(JOIN);
        for (int index = 0; index < 5; index++) {
            assertThat(connectClient().sendRequest("/healthz", "")).startsWith("HTTP/1.1 204");
        }
        assertThat(clients.getFirst().sendRequest("/v1/feeds", "")).startsWith("HTTP/1.1 204");
    }

    private double getStandbyCount() {
        return meters.get("fairbuzz.gateway.standby.connections").gauge().value();
    }

    private boolean isOverloaded() throws Exception {
        return loop.submit(() -> loop.isOverloaded(GatewayEventLoop.getNowMicros()))
                .get();
    }

    /** Returns the last connection. */
    private RawWebSocket completeJoins(ClientMessage join, int connectionCount) throws Exception {
        for (int index = 0; index < connectionCount; index++) {
            completeJoin(join);
        }
        return clients.getLast();
    }

    private void assertRefused(ClientMessage join) throws Exception {
        RawWebSocket client = connectClient().upgradeConnection();
        client.sendMessage(join);
        RawWebSocket.Frame frame = client.readFrame();
        assertThat(frame.firstByte()).isEqualTo(RawWebSocket.FINAL_CLOSE);
        assertThat((int) frame.payload().getShort()).isEqualTo(CloseCodes.TRY_NEXT_ENDPOINT);
    }
}
