package io.fairbuzz.server.gateway;

import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Limits the connections accepted in one iteration, so that a saturated loop leaves a storm of hedged connections in the
 * kernel's accept queue, where it costs nothing. Reconnecting players wait there too, so a lasting queue is an overload.
 */
final class AcceptQueueMonitor extends ChannelInboundHandlerAdapter {
    private static final int MAX_ACCEPTS_PER_ITERATION = 16;

    /** The pause after a full batch while any loop is saturated: connected players go ahead of new connections. */
    private static final long SATURATION_PAUSE_MILLIS = 200;

    private final ConnectionAdmission admission;
    private final Backlog backlog = new Backlog();
    private int acceptedCount;

    AcceptQueueMonitor(ConnectionAdmission admission) {
        this.admission = admission;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        // By default the epoll transport accepts one connection for each poll, whatever maxMessagesPerRead is.
        context.channel()
                .config()
                .setRecvByteBufAllocator(new ServerChannelRecvByteBufAllocator()
                        .respectMaybeMoreData(false)
                        .maxMessagesPerRead(MAX_ACCEPTS_PER_ITERATION));
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object connection) {
        acceptedCount++;
        // Counted here, because sockets that wait for another loop would otherwise use up the file descriptors.
        Channel channel = (Channel) connection;
        if (admission.tryAdmitConnection(
                channel, (GatewayEventLoop) context.channel().eventLoop())) {
            context.fireChannelRead(channel);
        } else {
            channel.unsafe().closeForcibly();
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        long nowMicros = GatewayEventLoop.getNowMicros();
        backlog.recordTurn(acceptedCount == MAX_ACCEPTS_PER_ITERATION, nowMicros);
        if (acceptedCount == MAX_ACCEPTS_PER_ITERATION && isAnyLoopSaturated(context)) {
            ChannelConfig config = context.channel().config().setAutoRead(false);
            context.executor().schedule(() -> config.setAutoRead(true), SATURATION_PAUSE_MILLIS, TimeUnit.MILLISECONDS);
        }
        acceptedCount = 0;
        if (backlog.isOverloaded(nowMicros)) {
            ((GatewayEventLoop) context.channel().eventLoop()).recordRefusedConnection();
        }
        context.fireChannelReadComplete();
    }

    private static boolean isAnyLoopSaturated(ChannelHandlerContext context) {
        for (EventExecutor loop : context.executor().parent()) {
            if (((GatewayEventLoop) loop).isSaturated()) {
                return true;
            }
        }
        return false;
    }
}
