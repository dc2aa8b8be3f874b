package io.fairbuzz.server.gateway;

import io.fairbuzz.core.timing.PendingHandshakes;
import io.fairbuzz.server.memory.ConnectionBudget;
import io.fairbuzz.server.memory.MemoryLimits;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.Channel;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Counts and limits the connections of a client port. Players may use 95% of them, and players and hosts together 98%.
 * Any other connection is evictable: above 99%, each new connection closes the oldest such one. So a full node still
 * serves health checks and hosts, and can tell further players to try their next endpoint. Thread-safe.
 */
final class ConnectionAdmission {
    final ConnectionBudget unsentFrames;

    private final int maxConnectionCount;
    private final int evictionThreshold;
    private final int maxProtectedCount;
    private final int maxPlayerCount;
    private final PendingHandshakes handshakes;
    private final MeterRegistry meterRegistry;
    private final Counter rejections;
    private final Counter evictions;
    private final AtomicInteger connectionCount = new AtomicInteger();
    private final AtomicInteger playerCount = new AtomicInteger();

    /** Oldest first. Guarded by {@code this}. */
    private final SequencedSet<Channel> evictableChannels = new LinkedHashSet<>();

    ConnectionAdmission(
            int maxConnectionCount, MemoryLimits limits, PendingHandshakes handshakes, MeterRegistry meterRegistry) {
        this.handshakes = handshakes;
        this.unsentFrames = new ConnectionBudget("player_frames", limits.playerFrameBytes(), meterRegistry);
        this.maxConnectionCount = maxConnectionCount;
        this.evictionThreshold = maxConnectionCount - Math.ceilDiv(maxConnectionCount, 100);
        this.maxProtectedCount = maxConnectionCount - Math.ceilDiv(maxConnectionCount, 50);
        this.maxPlayerCount = maxConnectionCount - Math.ceilDiv(maxConnectionCount, 20);
        this.meterRegistry = meterRegistry;
        this.rejections = Counter.builder("fairbuzz.gateway.rejected.connections")
                .description("Connections refused at the connection limit")
                .register(meterRegistry);
        this.evictions = ConnectionBudget.createEvictionCounter("connections", meterRegistry);
        Gauge.builder("fairbuzz.gateway.connections", connectionCount::get)
                .description("Open connections of the client port")
                .register(meterRegistry);
        Gauge.builder("fairbuzz.gateway.player.connections", playerCount::get)
                .description("Connections that have joined with a valid token")
                .register(meterRegistry);
        Gauge.builder("fairbuzz.gateway.player.connections.limit", () -> maxPlayerCount)
                .description("Maximum count of player connections")
                .register(meterRegistry);
    }

    /** Returns whether a newly accepted {@code channel} is within the limit, and if so counts it until it closes. */
    boolean tryAdmitConnection(Channel channel, GatewayEventLoop acceptingLoop) {
        int count = connectionCount.incrementAndGet();
        Channel evicted = count > evictionThreshold ? pollEvictable() : null;
        if (evicted != null) {
            evictions.increment();
            acceptingLoop.recordRefusedConnection(); // It may be a player's handshake.
            evicted.close();
        }
        if (count > maxConnectionCount) {
            connectionCount.decrementAndGet();
            recordRejection(acceptingLoop);
            return false;
        }
        channel.closeFuture().addListener(_ -> {
            connectionCount.decrementAndGet();
            removeEvictable(channel);
            handshakes.recordClose(channel, GatewayEventLoop.getNowMicros());
        });
        return true;
    }

    /** Called once an admitted {@code channel} has its event loop, without which it cannot be closed. */
    synchronized void addEvictable(Channel channel) {
        evictableChannels.add(channel);
        handshakes.recordAcceptance(channel, GatewayEventLoop.getNowMicros());
    }

    /** Called when {@code channel} has sent a request other than a player's handshake. */
    void registerHttpClient(Channel channel) {
        handshakes.recordCompletion(channel);
    }

    /** Called when {@code channel} has shown an API key. */
    synchronized void registerHost(Channel channel) {
        if (connectionCount.get() - evictableChannels.size() < maxProtectedCount) {
            evictableChannels.remove(channel);
        }
    }

    /** Returns whether another player may join, and otherwise records the refusal. */
    boolean checkPlayerCapacity(GatewayEventLoop loop) {
        boolean hasCapacity = playerCount.get() < maxPlayerCount;
        if (!hasCapacity) {
            recordRejection(loop);
        }
        return hasCapacity;
    }

    /** Counts {@code channel}, which has shown a valid token, as a player's until it closes. */
    void registerPlayer(Channel channel) {
        removeEvictable(channel);
        handshakes.recordCompletion(channel);
        playerCount.incrementAndGet();
        channel.closeFuture().addListener(_ -> playerCount.decrementAndGet());
    }

    int getPlayerCount() {
        return playerCount.get();
    }

    void recordClose(int closeCode) {
        Counter.builder("fairbuzz.gateway.closes")
                .description("WebSockets that the node closed, by close code")
                .tag("code", Integer.toString(closeCode))
                .register(meterRegistry)
                .increment();
    }

    private void recordRejection(GatewayEventLoop loop) {
        rejections.increment();
        loop.recordRefusedConnection();
    }

    private synchronized @Nullable Channel pollEvictable() {
        return evictableChannels.isEmpty() ? null : evictableChannels.removeFirst();
    }

    private synchronized void removeEvictable(Channel channel) {
        evictableChannels.remove(channel);
    }
}
