package io.fairbuzz.client.host;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One HTTP/1.1 connection, which matches responses to pipelined requests. Confined to the client's event loop. */
final class NodeConnection extends SimpleChannelInboundHandler<FullHttpResponse> {
    private static final int MAX_PIPELINE_DEPTH = 64;
    private static final int MAX_RESPONSE_BYTES = 32 << 20;
    /** Shorter than the server's idle timeout, so that a request does not race with the server's close. */
    private static final int IDLE_TIMEOUT_SECONDS = 50;

    private final Queue<CompletableFuture<HostResponse>> pendingResponses = new ArrayDeque<>();
    private final ChannelFuture connectFuture;
    private boolean isExclusive;

    NodeConnection(EventLoop eventLoop, String host, int port, @Nullable SslContext tlsContext) {
        connectFuture = new Bootstrap()
                .group(eventLoop)
                .channel(NioSocketChannel.class)
                .handler(new ChannelInitializer<SocketChannel>() {
                    @Override
                    protected void initChannel(SocketChannel channel) {
                        if (tlsContext != null) {
                            channel.pipeline().addLast(tlsContext.newHandler(channel.alloc(), host, port));
                        }
                        channel.pipeline()
                                .addLast(
                                        new FlushConsolidationHandler(MAX_PIPELINE_DEPTH, true),
                                        new IdleStateHandler(0, 0, IDLE_TIMEOUT_SECONDS),
                                        new HttpClientCodec(),
                                        new HttpObjectAggregator(MAX_RESPONSE_BYTES),
                                        NodeConnection.this);
                    }
                })
                .connect(host, port);
    }

    ChannelFuture getCloseFuture() {
        return connectFuture.channel().closeFuture();
    }

    boolean canSend(boolean isPipelined) {
        return connectFuture.channel().isOpen()
                && (pendingResponses.isEmpty()
                        || (isPipelined && !isExclusive && pendingResponses.size() < MAX_PIPELINE_DEPTH));
    }

    CompletableFuture<HostResponse> sendRequest(FullHttpRequest request, boolean isPipelined, long timeoutMs) {
        CompletableFuture<HostResponse> response = new CompletableFuture<>();
        pendingResponses.add(response);
        isExclusive = !isPipelined;
        Channel channel = connectFuture.channel();
        Future<?> timer = channel.eventLoop()
                .schedule(
                        () -> abortConnection(new SocketTimeoutException("no response within " + timeoutMs + " ms")),
                        timeoutMs,
                        TimeUnit.MILLISECONDS);
        response.whenComplete((_, _) -> timer.cancel(false));
        // Listeners run in the order of their registration, which keeps requests in the order of pendingResponses.
        connectFuture.addListener(connected -> {
            if (!connected.isSuccess()) {
                abortConnection(connected.cause());
                return;
            }
            channel.writeAndFlush(request).addListener(written -> {
                if (!written.isSuccess()) {
                    abortConnection(written.cause());
                }
            });
        });
        return response;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
        if (response.decoderResult().isFailure()) {
            abortConnection(response.decoderResult().cause());
            return;
        }
        CompletableFuture<HostResponse> pendingResponse = pendingResponses.remove();
        if (!HttpUtil.isKeepAlive(response)) {
            context.close();
        }
        pendingResponse.complete(new HostResponse(response.status().code(), ByteBufUtil.getBytes(response.content())));
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof IdleStateEvent && pendingResponses.isEmpty()) {
            context.close();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        abortConnection(new IOException("the connection closed before the response"));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        abortConnection(cause);
    }

    private void abortConnection(Throwable cause) {
        List<CompletableFuture<HostResponse>> failedResponses = List.copyOf(pendingResponses);
        pendingResponses.clear();
        connectFuture.channel().close();
        failedResponses.forEach(response -> response.completeExceptionally(cause));
    }
}
