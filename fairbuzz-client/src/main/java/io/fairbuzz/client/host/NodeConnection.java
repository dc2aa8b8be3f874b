package io.fairbuzz.client.host;

import io.fairbuzz.client.net.Dialer;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Date;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One HTTP/1.1 connection, which matches responses to pipelined requests. Confined to the client's event loop. */
final class NodeConnection extends SimpleChannelInboundHandler<FullHttpResponse> {
    private static final int MAX_PIPELINE_DEPTH = 64;
    private static final int MAX_RESPONSE_BYTES = 32 << 20;
    /** Shorter than the server's idle timeout, so that a request does not race with the server's close. */
    private static final int IDLE_TIMEOUT_SECONDS = 50;

    /** A connection that has owed a response for this long takes no more requests, since they would wait behind it. */
    private static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Queue<CompletableFuture<HostResponse>> pendingResponses = new ArrayDeque<>();
    private final EventLoop eventLoop;
    private final Future<Channel> connectFuture;
    private long lastProgressNanos;
    private boolean isExclusive;

    NodeConnection(EventLoop eventLoop, URI url, @Nullable SslContext tlsContext) {
        this.eventLoop = eventLoop;
        this.connectFuture = new Dialer(
                        new Bootstrap().group(eventLoop).channel(NioSocketChannel.class),
                        url,
                        tlsContext,
                        new FlushConsolidationHandler(MAX_PIPELINE_DEPTH, true),
                        new IdleStateHandler(0, 0, IDLE_TIMEOUT_SECONDS),
                        new HttpClientCodec(),
                        new HttpObjectAggregator(MAX_RESPONSE_BYTES),
                        this)
                .openChannel();
    }

    boolean isClosed() {
        return connectFuture.isSuccess() ? !connectFuture.getNow().isOpen() : connectFuture.isDone();
    }

    boolean canSend(boolean isPipelined) {
        return pendingResponses.isEmpty()
                || (isPipelined
                        && !isExclusive
                        && pendingResponses.size() < MAX_PIPELINE_DEPTH
                        && System.nanoTime() - lastProgressNanos < STALL_NANOS);
    }

    /** Canceling the result closes the connection. */
    CompletableFuture<HostResponse> sendRequest(FullHttpRequest request, boolean isPipelined, long timeoutMs) {
        if (pendingResponses.isEmpty()) {
            lastProgressNanos = System.nanoTime();
        }
        CompletableFuture<HostResponse> response = new CompletableFuture<>();
        pendingResponses.add(response);
        isExclusive = !isPipelined;
        Future<?> timer = eventLoop.schedule(
                () -> abortConnection(new SocketTimeoutException("no response within " + timeoutMs + " ms")),
                timeoutMs,
                TimeUnit.MILLISECONDS);
        response.whenComplete((result, failure) -> {
            timer.cancel(false);
            if (response.isCancelled()) {
                abortConnection(failure);
            }
        });
        // Listeners run in the order of their registration, which keeps requests in the order of pendingResponses.
        connectFuture.addListener(connected -> {
            if (!connected.isSuccess()) {
                abortConnection(connected.cause());
                return;
            }
            connectFuture.getNow().writeAndFlush(request).addListener(written -> {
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
        if (response.status().codeClass() == HttpStatusClass.INFORMATIONAL) {
            return;
        }
        CompletableFuture<HostResponse> pendingResponse = pendingResponses.remove();
        lastProgressNanos = System.nanoTime();
        if (!HttpUtil.isKeepAlive(response)) {
            context.close();
        }
        pendingResponse.complete(new HostResponse(
                response.status().code(),
                ByteBufUtil.getBytes(response.content()),
                parseRetryAfter(response.headers())));
    }

    /** The value is a number of seconds or a date (RFC 9110, section 10.2.3). */
    private static Duration parseRetryAfter(HttpHeaders headers) {
        String value = headers.get(HttpHeaderNames.RETRY_AFTER);
        if (value == null) {
            return Duration.ZERO;
        }
        if (value.matches("\\d{1,18}")) {
            return Duration.ofSeconds(Long.parseLong(value));
        }
        Date date = DateFormatter.parseHttpDate(value);
        Duration delay = date == null ? Duration.ZERO : Duration.between(Instant.now(), date.toInstant());
        return delay.isNegative() ? Duration.ZERO : delay;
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
        if (connectFuture.isSuccess()) {
            connectFuture.getNow().close();
        } else {
            connectFuture.cancel(false);
        }
        failedResponses.forEach(response -> response.completeExceptionally(cause));
    }
}
