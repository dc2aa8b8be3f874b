package io.fairbuzz.server.gateway;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.Channel;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Counts and limits the connections of a client port. Players may use 95% of them, so that a full node still serves the
 * host API and can tell further players to try their next endpoint. Thread-safe.
 */
final class ConnectionAdmission {
    private final int maxConnectionCount;
    private final int maxPlayerCount;
    private final MeterRegistry meterRegistry;
    private final AtomicInteger connectionCount = new AtomicInteger();
    private final AtomicInteger playerCount = new AtomicInteger();

    ConnectionAdmission(int maxConnectionCount, MeterRegistry meterRegistry) {
        this.maxConnectionCount = maxConnectionCount;
        this.maxPlayerCount = maxConnectionCount - Math.ceilDiv(maxConnectionCount, 20);
        this.meterRegistry = meterRegistry;
        Gauge.builder("fairbuzz.gateway.connections", connectionCount::get).register(meterRegistry);
        Gauge.builder("fairbuzz.gateway.player.connections", playerCount::get).register(meterRegistry);
        Gauge.builder("fairbuzz.gateway.player.connections.limit", () -> maxPlayerCount)
                .register(meterRegistry);
    }

    /** Returns whether a newly accepted {@code channel} is within the limit, and if so counts it until it closes. */
    boolean tryAdmitConnection(Channel channel, GatewayEventLoop acceptingLoop) {
        return tryAdmit(channel, acceptingLoop, connectionCount, maxConnectionCount);
    }

    /** Returns whether {@code channel} may become a player's connection, and if so counts it until it closes. */
    boolean tryAdmitPlayer(Channel channel) {
        return tryAdmit(channel, (GatewayEventLoop) channel.eventLoop(), playerCount, maxPlayerCount);
    }

    int getPlayerCount() {
        return playerCount.get();
    }

    void recordClose(int closeCode) {
        meterRegistry
                .counter("fairbuzz.gateway.closes", "code", Integer.toString(closeCode))
                .increment();
    }

    private boolean tryAdmit(Channel channel, GatewayEventLoop loop, AtomicInteger count, int limit) {
        if (count.incrementAndGet() > limit) {
            count.decrementAndGet();
            meterRegistry.counter("fairbuzz.gateway.rejected.connections").increment();
            loop.recordRefusedConnection();
            return false;
        }
        channel.closeFuture().addListener(_ -> count.decrementAndGet());
        return true;
    }
}
