package io.fairbuzz.server.gateway;

import io.fairbuzz.protocol.player.CloseCodes;
import io.fairbuzz.server.memory.ConnectionBudget;
import io.fairbuzz.server.memory.MemoryLimits;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.Channel;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Counts and limits the connections of a client port. Joined connections may use 95% of them, and 97% together with
 * hosts. At either limit, a join replaces the newest connection of the lowest {@link ConnectionRole} below its own. Without
 * one, a player may use a reserve up to 98%, in which the primary admits only those who have a seat.
 *
 * <p>Any other connection is evictable: above 99%, each new connection closes a standby, or else one of the {@link EvictableConnections}. So a
 * full node still serves health checks and hosts, and can tell further players to try their next endpoint. Thread-safe.
 */
final class ConnectionAdmission {
    static final String LIMIT_CLOSE_REASON = "connection limit reached";

    final ConnectionBudget unsentFrames;
    final Counter pacedConnections;

    private final int maxConnectionCount;
    private final int evictionThreshold;
    private final int maxProtectedCount;
    private final int maxProtectedCountWithReserve;
    private final int maxPlayerCount;

    private final MeterRegistry meterRegistry;
    private final Counter rejections;
    private final Counter evictions;
    private final AtomicInteger connectionCount = new AtomicInteger();
    private final AtomicInteger playerCount = new AtomicInteger();

    /** Guarded by {@code this}. */
    private final EvictableConnections evictableChannels = new EvictableConnections();

    // The protected connections, which excludes those that are closing. Guarded by this.
    private final Set<PlayerChannel> players = new HashSet<>();
    private final SequencedSet<PlayerChannel> spectators = new LinkedHashSet<>();
    private final SequencedSet<PlayerChannel> standbys = new LinkedHashSet<>();
    private final Set<Channel> hosts = new HashSet<>();

    /** How many more connections may join outside the reserve; negative while the reserve is in use. */
    private volatile int freeSlotCount;

    private volatile boolean fullOfPlayers;
    private volatile boolean reserveExhausted;
    private volatile long refusingUntilMicros = Long.MIN_VALUE;

    private volatile long congestedUntilMicros = Long.MIN_VALUE;

    ConnectionAdmission(int maxConnectionCount, MemoryLimits limits, MeterRegistry meterRegistry) {

        this.unsentFrames = new ConnectionBudget("player_frames", limits.playerFrameBytes(), meterRegistry);
        this.maxConnectionCount = maxConnectionCount;
        this.evictionThreshold = maxConnectionCount - Math.ceilDiv(maxConnectionCount, 100);
        this.maxProtectedCount = maxConnectionCount - (int) Math.ceilDiv(3L * maxConnectionCount, 100);
        this.maxProtectedCountWithReserve = maxConnectionCount - Math.ceilDiv(maxConnectionCount, 50);
        this.maxPlayerCount = ClientPortOptions.computeMaxPlayerCount(maxConnectionCount);
        this.meterRegistry = meterRegistry;
        this.rejections = Counter.builder("fairbuzz.gateway.rejected.connections")
                .description("Connections refused at the connection limit")
                .register(meterRegistry);
        this.pacedConnections = Counter.builder("fairbuzz.gateway.paced.connections")
                .description("Connections accepted at a limited rate, because most pongs were late")
                .register(meterRegistry);
        this.evictions = ConnectionBudget.createEvictionCounter("connections", meterRegistry);
        Gauge.builder("fairbuzz.gateway.connections", connectionCount::get)
                .description("Open connections of the client port")
                .register(meterRegistry);
        Gauge.builder("fairbuzz.gateway.player.connections", playerCount::get)
                .description("Connections that have joined with a valid token, except standbys")
                .register(meterRegistry);
        Gauge.builder("fairbuzz.gateway.standby.connections", this::getStandbyCount)
                .description("Standby connections of players")
                .register(meterRegistry);
        Gauge.builder("fairbuzz.gateway.player.connections.limit", () -> maxPlayerCount)
                .description("Maximum count of player connections")
                .register(meterRegistry);
        updateOccupancy();
    }

    /** Returns whether a newly accepted {@code channel} is within the limit, and if so counts it until it closes. */
    boolean tryAdmitConnection(Channel channel) {
        int count = connectionCount.incrementAndGet();
        Channel evicted = count > evictionThreshold ? pollEvictable() : null;
        if (evicted != null) {
            evictions.increment();
            evicted.close();
        }
        if (count > maxConnectionCount) {
            connectionCount.decrementAndGet();
            recordRejection();
            return false;
        }
        channel.closeFuture().addListener(_ -> {
            connectionCount.decrementAndGet();
            removeEvictable(channel);
        });
        return true;
    }

    /** Called once an admitted {@code channel} has its event loop, without which it cannot be closed. */
    synchronized void addEvictable(Channel channel) {
        evictableChannels.addAccepted(channel, GatewayEventLoop.getNowMicros());
    }

    /** Called when {@code channel} has shown an API key. */
    synchronized void registerHost(Channel channel) {
        if (getProtectedCount() < maxProtectedCount && evictableChannels.removeChannel(channel)) {
            hosts.add(channel);
            updateOccupancy();
            channel.closeFuture().addListener(_ -> removeHost(channel));
        }
    }

    /** Returns whether a player with a seat could join, and otherwise records the refusal. */
    synchronized boolean checkPlayerCapacity() {
        if (reserveExhausted) {
            recordRejection();
        }
        return !reserveExhausted;
    }

    /**
     * Returns whether {@code joining}, which has shown a valid token, is within the limits, and if so protects it until
     * {@link #releasePlayer}. The refusal of a spectator or a standby is no overload, because it keeps no player from joining.
     */
    synchronized boolean tryAdmitPlayer(PlayerChannel joining, ConnectionRole role) {
        if (role == ConnectionRole.PLAYER && !checkPlayerCapacity()) {
            return false;
        }

        hosts.remove(joining.channel); // A proxy may reuse a host's connection.
        updateOccupancy();
        if (freeSlotCount <= 0 && !makeRoom(role)) {
            rejections.increment();
            return false;
        }
        evictableChannels.removeChannel(joining.channel);
        if (role == ConnectionRole.STANDBY) {
            standbys.add(joining);
        } else {
            addPlayer(joining, role == ConnectionRole.SPECTATOR ? spectators : players);
        }
        updateOccupancy();
        return true;
    }

    /** Does nothing if {@code promoted} has been evicted. */
    synchronized void promoteStandby(PlayerChannel promoted) {
        if (standbys.remove(promoted)) {
            addPlayer(promoted, players);
            updateOccupancy();
        }
    }

    /** Makes {@code closing} evictable, so that a client which delays the close holds no slot. Call on its event loop. */
    synchronized void releasePlayer(PlayerChannel closing) {
        players.remove(closing);
        spectators.remove(closing);
        standbys.remove(closing);
        hosts.remove(closing.channel);
        updateOccupancy();
        if (closing.channel.isOpen()) {
            evictableChannels.addClosing(closing.channel);
        }
    }

    /** Returns whether a further player would need the reserve, or be refused. */
    boolean isFullOfPlayers() {
        return fullOfPlayers;
    }

    /** Returns whether even a player with a seat may be refused or evicted, on any event loop. */
    boolean isRefusingSeatedPlayers(long nowMicros) {
        return reserveExhausted || nowMicros < refusingUntilMicros;
    }

    /** Called at each tick of an event loop whose connections are congested. */
    void recordCongestion(long nowMicros) {
        congestedUntilMicros = nowMicros + OverloadDetector.OVERLOAD_MICROS;
    }

    boolean isCongested(long nowMicros) {
        return nowMicros < congestedUntilMicros;
    }

    /** Returns whether at most 1% of the slots are free. Departures keep freeing a few on a full node. */
    boolean isNearlyFull() {
        return freeSlotCount <= maxPlayerCount / 100;
    }

    boolean isReserveInUse() {
        return freeSlotCount < 0;
    }

    int getPlayerCount() {
        return playerCount.get();
    }

    /** Only code 4002 has a bounded set of reasons. */
    void recordClose(int closeCode, String reason) {
        Counter.builder("fairbuzz.gateway.closes")
                .description("WebSockets that the node closed, by close code")
                .tag("code", Integer.toString(closeCode))
                .tag("reason", closeCode == CloseCodes.TRY_NEXT_ENDPOINT ? reason : "")
                .register(meterRegistry)
                .increment();
    }

    /** Returns whether a connection of {@code role} may join a node without a free slot. */
    private boolean makeRoom(ConnectionRole role) {
        if (role != ConnectionRole.STANDBY && !standbys.isEmpty()) {
            evictConnection(standbys.removeLast(), ConnectionRole.STANDBY);
            return true;
        }
        if (role == ConnectionRole.PLAYER && !spectators.isEmpty()) {
            evictConnection(spectators.removeLast(), ConnectionRole.SPECTATOR);
        }
        return role == ConnectionRole.PLAYER;
    }

    private void evictConnection(PlayerChannel evicted, ConnectionRole role) {
        evictions.increment();
        evicted.loop.executeUnlessStopped(() -> evicted.closeForLimit(role));
    }

    private void addPlayer(PlayerChannel joining, Set<PlayerChannel> group) {
        group.add(joining);
        playerCount.incrementAndGet();
        joining.channel.closeFuture().addListener(_ -> playerCount.decrementAndGet());
    }

    private synchronized int getStandbyCount() {
        return standbys.size();
    }

    private int getJoinedCount() {
        return players.size() + spectators.size() + standbys.size();
    }

    private int getProtectedCount() {
        return getJoinedCount() + hosts.size();
    }

    private void updateOccupancy() {
        freeSlotCount = Math.min(maxPlayerCount - getJoinedCount(), maxProtectedCount - getProtectedCount());
        boolean hasOnlyPlayers = spectators.isEmpty() && standbys.isEmpty();
        fullOfPlayers = freeSlotCount <= 0 && hasOnlyPlayers;
        reserveExhausted = getProtectedCount() >= maxProtectedCountWithReserve && hasOnlyPlayers;
    }

    private synchronized void removeHost(Channel channel) {
        hosts.remove(channel);
        updateOccupancy();
    }

    private void recordRejection() {
        rejections.increment();
        recordRefusal();
    }

    private void recordRefusal() {
        refusingUntilMicros = GatewayEventLoop.getNowMicros() + OverloadDetector.OVERLOAD_MICROS;
    }

    private synchronized @Nullable Channel pollEvictable() {
        if (!standbys.isEmpty()) {
            Channel standby = standbys.removeLast().channel;
            updateOccupancy();
            return standby;
        }
        Channel expired = evictableChannels.pollExpired(GatewayEventLoop.getNowMicros());
        if (expired != null) {
            return expired;
        }
        Channel handshake = evictableChannels.pollHandshake();
        if (handshake != null) {
            recordRefusal(); // It may be a seated player's.
        }
        return handshake;
    }

    private synchronized void removeEvictable(Channel channel) {
        evictableChannels.removeChannel(channel);
    }
}
