package io.fairbuzz.server.gateway;

import io.fairbuzz.core.timing.SilenceMonitor;
import io.fairbuzz.server.auth.ClientSecurity;
import io.fairbuzz.server.cluster.heartbeat.PlayerMove;
import io.fairbuzz.server.shard.StreamRouter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.FunctionTimer;
import io.netty.channel.epoll.Epoll;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;

/** A node's public port: players' WebSockets at {@code /v1/play}, and the host API on every other path. Thread-safe. */
public final class ClientPort implements AutoCloseable {
    private static final Duration HANDSHAKE_TIMEOUT = Duration.ofSeconds(10);

    private final List<GatewayDriver> drivers;
    private final SocketServer server;
    private final PlayerMover mover;
    private final NodeEndpoints endpoints;
    private final SilenceMonitor silenceMonitor;

    private ClientPort(
            List<GatewayDriver> drivers,
            SocketServer server,
            PlayerMover mover,
            NodeEndpoints endpoints,
            SilenceMonitor silenceMonitor) {
        this.drivers = drivers;
        this.server = server;
        this.mover = mover;
        this.endpoints = endpoints;
        this.silenceMonitor = silenceMonitor;
    }

    /** Starts one gateway for each event loop and binds the port. */
    public static ClientPort start(
            ClientPortOptions options, StreamRouter router, ClientSecurity security, NodeEndpoints endpoints)
            throws IOException {
        List<GatewayDriver> drivers = new CopyOnWriteArrayList<>();
        SilenceMonitor silenceMonitor = router.getSilenceMonitor();
        silenceMonitor.setStandbyEnabled(endpoints.isStandbyEnabled());
        PlayerMover mover = new PlayerMover(GatewayEventLoop::getNowMicros);
        SocketServer server = new SocketServer(options, HANDSHAKE_TIMEOUT, Epoll.isAvailable(), loop -> {
            GatewayDriver driver = new GatewayDriver(loop, router, security, endpoints, mover, silenceMonitor);
            drivers.add(driver);
            return driver;
        });
        silenceMonitor.setConnectionLimitCondition(server::isFullOfPlayers);
        FunctionTimer.builder(
                        "fairbuzz.gateway.pauses",
                        drivers,
                        all -> all.stream()
                                .mapToLong(GatewayDriver::getPauseCount)
                                .sum(),
                        all -> all.stream()
                                .mapToDouble(driver -> (double) driver.getPausedMicros())
                                .sum(),
                        TimeUnit.MICROSECONDS)
                .description("Pauses of the client event loops")
                .register(options.meterRegistry());
        FunctionCounter.builder("fairbuzz.gateway.rebalancing.moves", mover, value -> (double) value.getMoveCount())
                .description("Players asked to join another node to even out the load")
                .register(options.meterRegistry());
        FunctionCounter.builder("fairbuzz.gateway.alarm", silenceMonitor, monitor -> monitor.getAlarmMicros() / 1e6)
                .baseUnit("seconds")
                .description("Time in which too many of this node's connections were silent")
                .register(options.meterRegistry());
        return new ClientPort(drivers, server, mover, endpoints, silenceMonitor);
    }

    public PlayerMover getPlayerMover() {
        return mover;
    }

    /** Starts {@code move}, unless its receiver is no longer a member. */
    public void movePlayers(PlayerMove move) {
        String endpoint = endpoints.findUrl(move.nodeId());
        if (endpoint != null) {
            mover.movePlayers(move.shard(), endpoint, move.playerCount(), move.toPrimary());
        }
    }

    public InetSocketAddress getLocalAddress() {
        return server.getLocalAddress();
    }

    /** Counts players and spectators, but no standbys. */
    public int getPlayerConnectionCount() {
        return server.getPlayerConnectionCount();
    }

    /** Returns whether a player with a seat could join promptly. */
    public boolean isAcceptingJoins() {
        return silenceMonitor.isAcceptingJoins(GatewayEventLoop.getNowMicros());
    }

    /** While {@code draining}, players are moved to other nodes, standbys are closed, and joins are refused with close code 4002. */
    public void setDraining(boolean draining) {
        drivers.forEach(driver -> driver.setDraining(draining));
    }

    /** Starts the search for new primaries without waiting for a timeout. Register it as the transport's disconnect listener. */
    public void onNodeDisconnected(String nodeId) {
        endpoints.recordDisconnect(nodeId);
        drivers.forEach(driver -> driver.onNodeDisconnected(nodeId));
    }

    /** Ends all connections without a close frame, so players keep their seats and reconnect. */
    @Override
    public void close() {
        server.close();
    }
}
