package io.fairbuzz.server.api;

import io.fairbuzz.protocol.host.HostLimits;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.timeout.IdleStateEvent;
import java.io.ByteArrayOutputStream;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One HTTP/1.1 connection, confined to its event loop. Pipelined requests run concurrently and are answered in order.
 * {@code HttpServerCodec} bounds them: it fails the connection at more than 128 unanswered requests.
 *
 * <p>It replaces {@code HttpObjectAggregator}, which buffers a body before the credential is checked and writes its 413
 * out of order. The body of a rejected request is read and discarded, because closing a socket with unread data resets
 * it, and the client would lose the problem document.
 */
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
    private static final Logger LOGGER = LoggerFactory.getLogger(HttpConnection.class);
    private static final long MAX_DISCARDED_BYTES = 64L << 20;

    private static final class Exchange {
        boolean keepAlive;
        long bodyByteCount;
        /** Null unless the body is being collected. */
        @Nullable
        ApiRequest request;

        @Nullable
        FullHttpResponse response;
    }

    private final Router router;
    private final RequestDispatcher dispatcher;
    private final Queue<Exchange> unansweredExchanges = new ArrayDeque<>();
    private ByteArrayOutputStream body = new ByteArrayOutputStream(0);
    private @Nullable Exchange receivingExchange;
    /** The write of the response after which the connection closes. */
    private @Nullable ChannelFuture finalWrite;

    HttpConnection(Router router, RequestDispatcher dispatcher) {
        this.router = router;
        this.dispatcher = dispatcher;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
        if (message.decoderResult().isFailure()) {
            rejectMalformedMessage(message.decoderResult().cause());
        } else {
            if (message instanceof HttpRequest head && finalWrite == null) {
                receiveHead(context, head);
            }
            if (message instanceof HttpContent content && receivingExchange != null) {
                receiveContent(context, receivingExchange, content);
            }
        }
        writeResponses(context);
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        context.channel().config().setAutoRead(context.channel().isWritable());
    }

    /** The idle event counts from the last response, so it also ends a body that arrives too slowly. */
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof IdleStateEvent
                && (unansweredExchanges.isEmpty() || unansweredExchanges.peek() == receivingExchange)) {
            context.close();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOGGER.debug("Closing the HTTP connection from {}", context.channel().remoteAddress(), cause);
        context.close();
    }

    private Exchange addExchange() {
        Exchange exchange = new Exchange();
        unansweredExchanges.add(exchange);
        return exchange;
    }

    private void receiveHead(ChannelHandlerContext context, HttpRequest head) {
        Exchange exchange = addExchange();
        exchange.keepAlive = head.protocolVersion().isKeepAliveDefault() && HttpUtil.isKeepAlive(head);
        receivingExchange = exchange;
        try {
            exchange.request = router.resolveRequest(head);
            if (HttpUtil.getContentLength(head, 0L) > HostLimits.MAX_BODY_BYTES) {
                throw createBodySizeError();
            }
        } catch (ApiException rejection) {
            rejectExchange(exchange, rejection);
        }
        if (HttpUtil.is100ContinueExpected(head)) {
            if (exchange.request == null) {
                abandonInput(exchange);
            } else if (unansweredExchanges.size() == 1) {
                context.writeAndFlush(new DefaultFullHttpResponse(
                        HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE, Unpooled.EMPTY_BUFFER));
            }
        }
    }

    private void receiveContent(ChannelHandlerContext context, Exchange exchange, HttpContent content) {
        exchange.bodyByteCount += content.content().readableBytes();
        if (exchange.request != null && exchange.bodyByteCount > HostLimits.MAX_BODY_BYTES) {
            rejectExchange(exchange, createBodySizeError());
        }
        ApiRequest request = exchange.request;
        if (request != null) {
            body.writeBytes(ByteBufUtil.getBytes(content.content()));
        } else if (exchange.bodyByteCount > MAX_DISCARDED_BYTES) {
            context.close();
        }
        if (!(content instanceof LastHttpContent)) {
            return;
        }
        if (request != null) {
            dispatcher.dispatchRequest(
                    request.withBody(body.toByteArray()),
                    response -> context.executor().execute(() -> {
                        exchange.response = response;
                        writeResponses(context);
                    }));
        }
        exchange.request = null;
        receivingExchange = null;
        body = new ByteArrayOutputStream(0);
    }

    private void rejectMalformedMessage(Throwable cause) {
        Exchange exchange = receivingExchange == null ? addExchange() : receivingExchange;
        ErrorCode code = cause instanceof TooLongFrameException ? ErrorCode.TOO_LARGE : ErrorCode.INVALID_REQUEST;
        rejectExchange(
                exchange,
                new ApiException(
                        code,
                        "malformed HTTP request: " + ApiException.truncateValue(String.valueOf(cause.getMessage()))));
        abandonInput(exchange);
    }

    private void rejectExchange(Exchange exchange, ApiException rejection) {
        exchange.request = null;
        exchange.response = dispatcher.rejectRequest(rejection);
    }

    /** The end of this request cannot be located in the stream, so the connection closes after its response. */
    private void abandonInput(Exchange exchange) {
        exchange.keepAlive = false;
        receivingExchange = null;
    }

    private void writeResponses(ChannelHandlerContext context) {
        for (Exchange next = unansweredExchanges.peek();
                next != null && next.response != null && finalWrite == null;
                next = unansweredExchanges.peek()) {
            FullHttpResponse response = next.response;
            unansweredExchanges.remove();
            HttpUtil.setKeepAlive(response, next.keepAlive);
            ChannelFuture write = context.writeAndFlush(response);
            finalWrite = next.keepAlive ? null : write;
        }
        if (finalWrite != null && receivingExchange == null) {
            finalWrite.addListener(ChannelFutureListener.CLOSE);
        }
    }

    private static ApiException createBodySizeError() {
        return new ApiException(
                ErrorCode.TOO_LARGE, "the request body must be at most " + HostLimits.MAX_BODY_BYTES + " bytes");
    }
}
