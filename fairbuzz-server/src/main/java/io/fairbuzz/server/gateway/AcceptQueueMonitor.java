package io.fairbuzz.server.gateway;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ServerChannelRecvByteBufAllocator;

/**
 * Limits the connections accepted in one iteration, so that a saturated loop leaves a storm of hedged connections in the
 * kernel's accept queue, where it costs nothing. Reconnecting players wait there too, so a lasting queue is an overload.
 */
final class AcceptQueueMonitor extends ChannelInboundHandlerAdapter {
    private static final int MAX_ACCEPTS_PER_ITERATION = 16;

    private final Backlog backlog = new Backlog();
    private int acceptedCount;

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
        context.fireChannelRead(connection);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        long nowMicros = GatewayEventLoop.getNowMicros();
        backlog.recordTurn(acceptedCount == MAX_ACCEPTS_PER_ITERATION, nowMicros);
        acceptedCount = 0;
        if (backlog.isOverloaded(nowMicros)) {
            ((GatewayEventLoop) context.channel().eventLoop()).recordRefusedConnection();
        }
        context.fireChannelReadComplete();
    }
}
