package io.fairbuzz.server.gateway;

import io.fairbuzz.server.auth.ApiKey;
import io.fairbuzz.server.memory.ConnectionBudget;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;

/**
 * Charges a connection's input to a node-wide budget until it shows an API key or becomes a WebSocket. The received
 * bytes are an upper bound of what the TLS and HTTP decoders retain.
 */
final class AnonymousInputMeter extends ChannelInboundHandlerAdapter {
    /** Covered by the heap that the connection limit reserves for each connection. */
    private static final int UNCHARGED_BYTES = 4_096;

    private final ConnectionBudget budget;
    private final ConnectionAdmission admission;
    private long receivedBytes;

    AnonymousInputMeter(ConnectionBudget budget, ConnectionAdmission admission) {
        this.budget = budget;
        this.admission = admission;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        receivedBytes += ((ByteBuf) message).readableBytes();
        if (receivedBytes > UNCHARGED_BYTES) {
            budget.setUsage(context.channel(), Math.min(receivedBytes, 2L * SocketServer.MAX_HEADER_BYTES));
        }
        context.fireChannelRead(message);
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ApiKey) {
            admission.registerHost(context.channel());
            context.pipeline().remove(this);
        } else {
            context.fireUserEventTriggered(event);
        }
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        if (receivedBytes > UNCHARGED_BYTES) {
            budget.setUsage(context.channel(), 0);
        }
    }
}
