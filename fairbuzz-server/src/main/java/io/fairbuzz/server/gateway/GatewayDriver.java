package io.fairbuzz.server.gateway;

import io.fairbuzz.core.gateway.Gateway;
import io.fairbuzz.core.gateway.IsolationDetector;
import io.fairbuzz.core.gateway.StampSigner;
import io.fairbuzz.core.link.ReplicaPacket;
import io.fairbuzz.protocol.player.ClientMessage;
import io.fairbuzz.protocol.player.CloseCodes;
import io.fairbuzz.server.auth.ClientSecurity;
import io.fairbuzz.server.auth.PlayerIdentity;
import io.fairbuzz.server.shard.BurstThrottle;
import io.fairbuzz.server.shard.LinkRouter;
import java.security.SecureRandom;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;

/** Feeds one event loop's {@link Gateway} with joins, packets and time. Methods run on that loop unless they say otherwise. */
final class GatewayDriver implements PlayerService {
    static final String DRAINING_REASON = "this node is draining";

    /** A packet beyond this count is dropped; the core detects the gap and replays. */
    private static final int INBOX_CAPACITY = 65_536;

    /** A tick visits every link and open room, so a busy loop does not tick in every iteration. */
    private static final long MIN_TICK_INTERVAL_MICROS = 2_000;

    /** Pings are postponed for this long after the last packet with content. */
    private static final long BUSY_MICROS = 20_000;

    private static final int MAX_REDIRECTS_PER_TICK = 4;

    private record InboundPacket(String fromNodeId, int shard, ReplicaPacket packet) {}

    private final Queue<InboundPacket> inbox = new LinkedBlockingQueue<>(INBOX_CAPACITY);
    private final Backlog inboxBacklog = new Backlog();
    private final Set<JoinedPlayer> players = new HashSet<>();
    private final FramePrefixCache prefixCache = new FramePrefixCache();
    private final GatewayEventLoop loop;
    private final ClientSecurity security;
    private final EndpointProvider endpoints;
    private final Gateway gateway;
    private final BurstThrottle burstThrottle;
    private long tickedAtMicros = GatewayEventLoop.getNowMicros() - MIN_TICK_INTERVAL_MICROS;
    private long busyUntilMicros = tickedAtMicros;
    private long tickIntervalMicros;
    private volatile boolean draining;
    private volatile long pauseCount;
    private volatile long pausedMicros;

    GatewayDriver(
            GatewayEventLoop loop,
            LinkRouter router,
            ClientSecurity security,
            EndpointProvider endpoints,
            IsolationDetector isolation) {
        this.loop = loop;
        this.security = security;
        this.endpoints = endpoints;
        this.burstThrottle = router.getBurstThrottle();
        long gatewayId = new SecureRandom().nextLong();
        this.gateway = new Gateway(
                gatewayId,
                GatewayEventLoop::getNowMicros,
                new StampSigner(List.of(security.getStampKey())),
                router.registerGateway(gatewayId, this::enqueuePacket),
                isolation);
    }

    @Override
    public @Nullable PlayerListener acceptJoin(PlayerChannel channel, ClientMessage.Join join) {
        PlayerIdentity identity = security.verifyPlayerToken(join.token());
        if (identity == null) {
            channel.close(CloseCodes.INVALID_TOKEN, "the token is invalid or expired");
            return null;
        }

        JoinedPlayer player = new JoinedPlayer(this, gateway, channel, identity, join.sessionId());
        players.add(player);
        return player;
    }

    @Override
    public long advanceTime(long nowMicros, long drainedUntilMicros) {
        deliverPackets(nowMicros);
        inboxBacklog.recordTurn(!inbox.isEmpty(), nowMicros);
        if (loop.getWriteScheduler().hasBacklog() || !inbox.isEmpty()) {
            busyUntilMicros = nowMicros + BUSY_MICROS;
            burstThrottle.recordBacklog(System.nanoTime());
        }
        if (nowMicros - tickedAtMicros >= MIN_TICK_INTERVAL_MICROS) {
            if (loop.isSaturated() || inboxBacklog.isOverloaded(nowMicros)) {
                gateway.creditSaturation(nowMicros - tickedAtMicros);
            }
            tickedAtMicros = nowMicros;
            if (loop.isOverloaded(nowMicros) || inboxBacklog.isOverloaded(nowMicros)) {
                gateway.reportOverload();
            }
            gateway.setPacketsQueued(!inbox.isEmpty());
            tickIntervalMicros = gateway.tick(drainedUntilMicros, nowMicros < busyUntilMicros);
            pauseCount = gateway.getPauseCount();
            pausedMicros = gateway.getPausedMicros();
            if (draining) {
                redirectPlayers();
            }
        }
        gateway.flush();
        return inbox.isEmpty() ? tickIntervalMicros : 0;
    }

    void removePlayer(JoinedPlayer player) {
        players.remove(player);
    }

    FramePrefixCache getPrefixCache() {
        return prefixCache;
    }

    List<String> getEndpoints(PlayerIdentity identity) {
        return endpoints.getEndpoints(identity.roomId(), identity.playerId());
    }

    /** Any thread. */
    void setDraining(boolean draining) {
        this.draining = draining;
    }

    /** Any thread. */
    void onNodeDisconnected(String nodeId) {
        loop.executeUnlessStopped(() -> gateway.onNodeDisconnected(nodeId));
    }

    /** Any thread. */
    long getPauseCount() {
        return pauseCount;
    }

    /** Any thread. */
    long getPausedMicros() {
        return pausedMicros;
    }

    /** Any thread. */
    private void enqueuePacket(String fromNodeId, int shard, ReplicaPacket packet) {
        if (inbox.offer(new InboundPacket(fromNodeId, shard, packet))) {
            loop.executeUnlessStopped(() -> {});
        }
    }

    /** Packets write prompts synchronously, so they yield to socket reads after a time slice. */
    private void deliverPackets(long startMicros) {
        long sliceMicros = inboxBacklog.getSliceMicros(startMicros);
        for (InboundPacket inbound = inbox.poll(); inbound != null; inbound = inbox.poll()) {
            if (inbound.packet() instanceof ReplicaPacket.Batch batch
                    && !batch.messages().isEmpty()) {
                busyUntilMicros = startMicros + BUSY_MICROS;
            }
            gateway.receivePacket(inbound.fromNodeId(), inbound.shard(), inbound.packet());
            if (GatewayEventLoop.getNowMicros() - startMicros >= sliceMicros) {
                return;
            }
        }
    }

    /** Redirects a few players at a time, so that their joins do not reach the other nodes as one burst. */
    private void redirectPlayers() {
        int redirectCount = 0;
        for (Iterator<JoinedPlayer> candidates = players.iterator();
                candidates.hasNext() && redirectCount < MAX_REDIRECTS_PER_TICK; ) {
            if (candidates.next().tryRedirect()) {
                redirectCount++;
            }
        }
    }
}
