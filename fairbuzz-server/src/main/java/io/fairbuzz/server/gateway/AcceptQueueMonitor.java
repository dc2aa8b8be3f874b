package io.fairbuzz.server.gateway;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.MaxMessagesRecvByteBufAllocator;
import io.netty.channel.ServerChannelRecvByteBufAllocator;

/**
 * Limits the connections accepted in one iteration, so that connected players go ahead of a connection storm. Reconnecting
 * players wait in the kernel's accept queue too, so a lasting queue is an overload, and is then drained faster: clients
 * abandon a connection that has waited for seconds and open another, which would keep the queue full for ever.
 */
final class AcceptQueueMonitor extends ChannelInboundHandlerAdapter {
    private static final int BATCH_SIZE = 16;
    private static final int OVERLOAD_BATCH_SIZE = 256;

    private final ConnectionAdmission admission;
    private final OverloadDetector backlog = new OverloadDetector();
    // By default the epoll transport accepts one connection for each poll, whatever maxMessagesPerRead is.
    private final MaxMessagesRecvByteBufAllocator allocator =
            new ServerChannelRecvByteBufAllocator().respectMaybeMoreData(false).maxMessagesPerRead(BATCH_SIZE);
    private int acceptedCount;

    AcceptQueueMonitor(ConnectionAdmission admission) {
        this.admission = admission;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        context.channel().config().setRecvByteBufAllocator(allocator);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object connection) {
        acceptedCount++;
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
        backlog.recordTurn(acceptedCount >= BATCH_SIZE, nowMicros);
        acceptedCount = 0;
        allocator.maxMessagesPerRead(backlog.isOverloaded(nowMicros) ? OVERLOAD_BATCH_SIZE : BATCH_SIZE);
        if (backlog.isOverloaded(nowMicros)) {
            ((GatewayEventLoop) context.channel().eventLoop()).recordRefusedConnection();
        }
        context.fireChannelReadComplete();
    }
}
