package io.fairbuzz.server.gateway;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.DuplexChannel;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * Ends a connection with a half-close, and discards its input until the client closes too. Closing a socket with
 * unread input would send a reset, which can destroy the close code before the client reads it.
 */
final class ClosingHandler extends SimpleChannelInboundHandler<ByteBuf> {
    private static final long CLOSE_TIMEOUT_SECONDS = 10;
    private static final long MAX_DISCARDED_BYTES = 16L << 20;

    private long discardedBytes;

    private ClosingHandler() {}

    /** Returns the write of {@code lastMessage}. */
    static ChannelFuture writeAndClose(Channel channel, Object lastMessage) {
        channel.pipeline().addFirst(new ClosingHandler());
        Future<?> timeout =
                channel.eventLoop().schedule(() -> channel.close(), CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        channel.closeFuture().addListener(_ -> timeout.cancel(false));
        return channel.writeAndFlush(lastMessage).addListener(write -> {
            if (write.isSuccess()) {
                ((DuplexChannel) channel).shutdownOutput();
            } else {
                channel.close();
            }
        });
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
        discardedBytes += input.readableBytes();
        if (discardedBytes > MAX_DISCARDED_BYTES) {
            context.close();
        }
    }
}
