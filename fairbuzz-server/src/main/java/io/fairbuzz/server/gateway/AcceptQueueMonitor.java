package io.fairbuzz.server.gateway;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.MaxMessagesRecvByteBufAllocator;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import java.util.concurrent.TimeUnit;

/**
 * Limits the connections accepted in one iteration, so that connected players go ahead of a connection storm. Reconnecting
 * players wait in the kernel's accept queue too, so a lasting queue is an overload, and is then drained faster: clients
 * abandon a connection that has waited for seconds and open another, which would keep the queue full for ever.
 *
 * <p>While the connected players are congested, it paces the connections instead. Most then come from those players, and
 * become needless when the congestion ends. See journal/decisions/reconnect-storms.md.
 */
final class AcceptQueueMonitor extends ChannelInboundHandlerAdapter {
    private static final int BATCH_SIZE = 16;
    private static final int OVERLOAD_BATCH_SIZE = 256;

    /** For each event loop. At up to 3 ms for a TLS handshake and a join, they then take a sixth of a core. */
    private static final long CONGESTED_INTERVAL_MICROS = 20_000;

    /** A paced connection that follows the previous one within this time has probably waited. */
    private static final long MAX_BACKLOG_GAP_MICROS = 100_000;

    private final ConnectionAdmission admission;
    private final AcceptThrottle throttle;
    private final long congestedIntervalMicros;
    private final OverloadDetector backlog = new OverloadDetector();
    // By default the epoll transport accepts one connection for each poll, whatever maxMessagesPerRead is.
    private final MaxMessagesRecvByteBufAllocator allocator =
            new ServerChannelRecvByteBufAllocator().respectMaybeMoreData(false).maxMessagesPerRead(BATCH_SIZE);
    private int acceptedCount;
    private long pacedAtMicros = Long.MIN_VALUE / 2;
    private boolean hasPacedBacklog;

    AcceptQueueMonitor(ConnectionAdmission admission, AcceptThrottle throttle, int eventLoopCount) {
        this.throttle = throttle;
        this.congestedIntervalMicros = CONGESTED_INTERVAL_MICROS / eventLoopCount;
        this.admission = admission;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        context.channel().config().setRecvByteBufAllocator(allocator);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object connection) {
        acceptedCount++;
        paceConnections(context);
        // Counted here, because sockets that wait for another loop would otherwise use up the file descriptors.
        Channel channel = (Channel) connection;
        if (admission.tryAdmitConnection(channel)) {
            context.fireChannelRead(channel);
        } else {
            channel.unsafe().closeForcibly();
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        long nowMicros = GatewayEventLoop.getNowMicros();
        // A full handshake queue ends a batch early, which does not show that the backlog is empty.
        boolean interrupted = !context.channel().config().isAutoRead() && !admission.isCongested(nowMicros);
        backlog.recordTurn(acceptedCount >= BATCH_SIZE || hasPacedBacklog || interrupted, nowMicros);
        acceptedCount = 0;
        allocator.maxMessagesPerRead(backlog.isOverloaded(nowMicros) ? OVERLOAD_BATCH_SIZE : BATCH_SIZE);
        if (backlog.isOverloaded(nowMicros)) {
            ((GatewayEventLoop) context.channel().eventLoop()).recordRefusedConnection();
        }
        context.fireChannelReadComplete();
    }

    private void paceConnections(ChannelHandlerContext context) {
        long nowMicros = GatewayEventLoop.getNowMicros();
        boolean congested = admission.isCongested(nowMicros);
        hasPacedBacklog = congested && nowMicros - pacedAtMicros < MAX_BACKLOG_GAP_MICROS;
        if (congested) {
            pacedAtMicros = nowMicros;
            admission.pacedConnections.increment();
            throttle.addPauses(1);
            context.executor().schedule(() -> throttle.addPauses(-1), congestedIntervalMicros, TimeUnit.MICROSECONDS);
        }
    }
}
