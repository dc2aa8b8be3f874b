package io.fairbuzz.core.gateway;

import io.fairbuzz.core.codec.Sha256;
import io.fairbuzz.core.link.ReplicaPacket;
import io.fairbuzz.core.model.DisconnectReason;
import io.fairbuzz.core.model.RoomIds;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * The state machine of one event loop's player connections. It owns time: it stamps prompts, estimates delays and
 * reports deadlines, and it keeps each answer until a primary has committed the verdict.
 *
 * <p>One thread calls this class and its {@link PlayerSession}s, and calls {@link #flush} after each group of inputs.
 */
public final class Gateway {
    private static final long ACTIVE_TICK_MICROS = 5_000;
    private static final long IDLE_TICK_MICROS = 250_000;

    private final GatewayContext context;
    private final LivenessMonitor liveness;

    /** Links are never removed, because each remembers the highest term of its shard. */
    private final Map<Integer, ShardLink> links = new LinkedHashMap<>();

    private int lastHandle;

    /**
     * Creates a gateway without connections.
     *
     * @param gatewayId random, and new for each instance
     * @param clock monotonic microseconds
     * @param isolation shared by the gateways of one process
     */
    public Gateway(
            long gatewayId, LongSupplier clock, StampSigner stamps, ShardNetwork network, IsolationDetector isolation) {
        context = new GatewayContext(gatewayId, clock, stamps, network, isolation, IDLE_TICK_MICROS);
        liveness = new LivenessMonitor(context, isolation);
    }

    /** Starts a join with a verified token. The caller passes the connection's later frames, and its end, to the result. */
    public PlayerSession joinPlayer(PlayerConnection connection, String roomId, String playerId, String sessionId) {
        long now = context.readClock();
        int shard = RoomIds.parseShard(roomId);
        ShardLink link = links.computeIfAbsent(shard, _ -> new ShardLink(context, shard));
        long sessionHash = ByteBuffer.wrap(Sha256.hashText(sessionId)).getLong();
        PlayerSession session =
                new PlayerSession(context, link.getRoom(roomId), connection, ++lastHandle, playerId, sessionHash, now);
        link.addSession(session);
        liveness.addSession(session);
        if (shard < 0) {
            session.disconnect(DisconnectReason.UNKNOWN_ROOM);
        }
        return session;
    }

    public void receivePacket(String fromNodeId, int shard, ReplicaPacket packet) {
        ShardLink link = links.get(shard);
        if (link != null) {
            context.readClock();
            link.receivePacket(fromNodeId, packet);
        }
    }

    /** Call before each tick while joins are refused or backlogged; disconnected players then get the reconnect grace. */
    public void reportOverload() {
        links.values().forEach(ShardLink::markOverload);
    }

    /**
     * Call before each tick while this thread lacks CPU time. Frames may then wait in the machine's own network queues,
     * so the {@code elapsedMicros} since the last tick do not count against any awaited player.
     */
    public void creditSaturation(long elapsedMicros) {
        long now = context.readClock();
        context.openRooms.forEach(room -> room.creditTime(elapsedMicros, now));
    }

    /** While packets wait to be passed in, a primary's silence proves nothing, so no player is redirected for it. */
    public void setPacketsQueued(boolean queued) {
        context.hasQueuedPackets = queued;
    }

    /** Starts the search for new primaries at once. Without this hint it starts after a timeout. */
    public void onNodeDisconnected(String nodeId) {
        links.values().forEach(link -> link.suspectNode(nodeId));
    }

    /**
     * Runs the timers, flushes, and returns the microseconds until the next call is due. A join ends an idle interval:
     * call again right after it.
     *
     * @param drainedAt every frame that reached a socket before this clock reading has been passed in; nobody expires later than it
     * @param busy whether answers or rulings are waiting, so that pings should be postponed as far as their promise allows
     */
    public long tick(long drainedAt, boolean busy) {
        long now = context.readClock();
        context.isolation.recordFrame(context.lastFrameAt);
        liveness.tick(now, drainedAt, busy);
        if (!liveness.isIsolated()) {
            for (GatewayRoom room : context.openRooms) {
                room.checkDeadlines(drainedAt);
            }
        }
        for (ShardLink link : links.values()) {
            link.tick();
        }
        flush();
        long intervalMicros = liveness.hasSessions() ? ACTIVE_TICK_MICROS : IDLE_TICK_MICROS;
        context.serviceClock.setTickInterval(intervalMicros);
        return intervalMicros;
    }

    /** Sends the queued messages, as one batch for each primary. */
    public void flush() {
        for (ShardLink link = context.unflushedLinks.poll(); link != null; link = context.unflushedLinks.poll()) {
            link.flush();
        }
    }

    public long getPauseCount() {
        return context.serviceClock.getPauseCount();
    }

    public long getPausedMicros() {
        return context.serviceClock.getPausedMicros();
    }
}
