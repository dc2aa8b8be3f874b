package io.fairbuzz.server.api.http;

import io.fairbuzz.server.memory.MemoryLimits;
import io.fairbuzz.server.memory.RatePacer;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpRequest;
import java.util.concurrent.TimeUnit;

/**
 * Stops reading an HTTP connection while its socket is full, and paces large bodies across the node. Even discarded
 * bodies would otherwise saturate the event loops, which also read players' answers.
 */
public final class ReadThrottle extends ChannelInboundHandlerAdapter {
    private static final int GRANT_BYTES = 256 * 1024;

    private final RatePacer uploadPacer;
    private long grantedBytes;
    private int pendingGrantCount;

    public ReadThrottle(RatePacer uploadPacer) {
        this.uploadPacer = uploadPacer;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (message instanceof HttpRequest) {
            grantedBytes = Math.max(grantedBytes, MemoryLimits.LARGE_ITEM_BYTES);
        }
        if (message instanceof HttpContent content) {
            grantedBytes -= content.content().readableBytes();
            if (grantedBytes < 0) {
                requestGrant(context);
            }
        }
        context.fireChannelRead(message);
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        updateAutoRead(context);
        context.fireChannelWritabilityChanged();
    }

    private void requestGrant(ChannelHandlerContext context) {
        grantedBytes += GRANT_BYTES;
        long delayNanos = uploadPacer.reserveBytes(GRANT_BYTES, System.nanoTime());
        if (delayNanos > 0) {
            pendingGrantCount++;
            updateAutoRead(context);
            context.executor().schedule(() -> receiveGrant(context), delayNanos, TimeUnit.NANOSECONDS);
        }
    }

    private void receiveGrant(ChannelHandlerContext context) {
        pendingGrantCount--;
        updateAutoRead(context);
    }

    private void updateAutoRead(ChannelHandlerContext context) {
        context.channel()
                .config()
                .setAutoRead(pendingGrantCount == 0 && context.channel().isWritable());
    }
}
