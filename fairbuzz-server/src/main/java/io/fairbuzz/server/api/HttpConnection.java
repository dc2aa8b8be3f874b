package io.fairbuzz.server.api;

import io.fairbuzz.protocol.host.HostLimits;
import io.fairbuzz.server.auth.Access;
import io.fairbuzz.server.memory.ConnectionBudget;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.timeout.IdleStateEvent;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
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
 *
 * <p>While the socket is full, nothing is written. Unsent responses are charged to a node-wide budget. At the
 * first valid API key, its {@link Access} is fired through the pipeline as a user event.
 */
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
    private static final Logger LOGGER = LoggerFactory.getLogger(HttpConnection.class);
    private static final long MAX_DISCARDED_BYTES = 64L << 20;
    /** The heap of a response's headers and exchange. */
    private static final int RESPONSE_OVERHEAD_BYTES = 1_024;

    /** What all connections of a node share. */
    record Services(
            Router router,
            RequestDispatcher dispatcher,
            RequestBody.Budget requestBodies,
            ConnectionBudget anonymousResponses,
            ConnectionBudget hostResponses) {}

    private static final class Exchange {
        final Cancellation cancellation;
        String authorization = "";
        boolean keepAlive;
        boolean crossOrigin;
        long bodyByteCount;
        /** Null once the request is rejected or dispatched. */
        @Nullable
        ApiRequest request;

        /** Null for a public route, whose body is discarded, and once released. */
        @Nullable
        RequestBody body;

        @Nullable
        FullHttpResponse response;

        Exchange(Cancellation cancellation) {
            this.cancellation = cancellation;
        }

        void releaseBody() {
            if (body != null) {
                body.release();
                body = null;
            }
        }
    }

    private final Services services;
    private final Queue<Exchange> unansweredExchanges = new ArrayDeque<>();
    private ConnectionBudget responseBudget;
    private long unsentBytes;
    private @Nullable Exchange receivingExchange;
    /** The write of the response after which the connection closes. */
    private @Nullable ChannelFuture finalWrite;

    private boolean removed;

    HttpConnection(Services services) {
        this.services = services;
        this.responseBudget = services.anonymousResponses();
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
        if (message.decoderResult().isFailure()) {
            rejectMalformedMessage(context, message.decoderResult().cause());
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
        // This event can occur inside a write.
        context.executor().execute(() -> writeResponses(context));
    }

    /** The idle event counts from the last completed write, so it also ends a stalled body or response. */
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof IdleStateEvent
                && (unansweredExchanges.isEmpty()
                        || unansweredExchanges.peek() == receivingExchange
                        || !context.channel().isWritable())) {
            context.close();
        }
    }

    /** Called after a close, and at an upgrade to a WebSocket. */
    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        removed = true;
        responseBudget.setUsage(context.channel(), 0);
        if (unsentBytes > 0 || !unansweredExchanges.isEmpty()) {
            context.close();
        }
        if (receivingExchange != null) {
            receivingExchange.releaseBody();
        }
        for (Exchange exchange : unansweredExchanges) {
            if (exchange.response == null) {
                services.dispatcher().cancelRequest(exchange.cancellation);
            }
        }
        unansweredExchanges.clear();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOGGER.debug("Closing the HTTP connection from {}", context.channel().remoteAddress(), cause);
        context.close();
    }

    private Exchange addExchange(ChannelHandlerContext context) {
        Exchange exchange = new Exchange(new Cancellation(context.channel()));
        unansweredExchanges.add(exchange);
        return exchange;
    }

    private void receiveHead(ChannelHandlerContext context, HttpRequest head) {
        Exchange exchange = addExchange(context);
        exchange.keepAlive = head.protocolVersion().isKeepAliveDefault() && HttpUtil.isKeepAlive(head);
        exchange.crossOrigin = head.headers().contains(HttpHeaderNames.ORIGIN);
        receivingExchange = exchange;
        try {
            ApiRequest request = services.router().resolveRequest(head, authenticateRequest(context, head));
            long declaredBytes = HttpUtil.getContentLength(head, 0L);
            if (declaredBytes > HostLimits.MAX_BODY_BYTES) {
                throw createBodySizeError();
            }
            exchange.request = request;
            exchange.authorization = head.headers().get(HttpHeaderNames.AUTHORIZATION, "");
            if (request.route().access() != Access.PUBLIC) {
                exchange.body = new RequestBody(services.requestBodies(), declaredBytes);
            }
        } catch (ApiException rejection) {
            rejectExchange(context, exchange, rejection);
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

    private Access authenticateRequest(ChannelHandlerContext context, HttpRequest head) {
        Access granted = services.router().getAccess(head.headers().get(HttpHeaderNames.AUTHORIZATION, ""));
        if (granted != Access.PUBLIC && responseBudget != services.hostResponses()) {
            responseBudget.setUsage(context.channel(), 0);
            responseBudget = services.hostResponses();
            context.pipeline().fireUserEventTriggered(granted);
        }
        return granted;
    }

    private void receiveContent(ChannelHandlerContext context, Exchange exchange, HttpContent content) {
        exchange.bodyByteCount += content.content().readableBytes();
        try {
            if (exchange.request != null && exchange.bodyByteCount > HostLimits.MAX_BODY_BYTES) {
                throw createBodySizeError();
            }
            if (exchange.body != null) {
                exchange.body.appendChunk(content.content());
            }
        } catch (ApiException rejection) {
            rejectExchange(context, exchange, rejection);
        }
        if (exchange.bodyByteCount > MAX_DISCARDED_BYTES) {
            context.close();
        }
        if (content instanceof LastHttpContent) {
            receivingExchange = null;
            dispatchExchange(context, exchange);
        }
    }

    private void dispatchExchange(ChannelHandlerContext context, Exchange exchange) {
        ApiRequest request = exchange.request;
        if (request == null) {
            return;
        }
        try {
            // The key may have been removed while the body arrived.
            Router.requireAccess(
                    services.router().getAccess(exchange.authorization),
                    request.route().access());
        } catch (ApiException rejection) {
            rejectExchange(context, exchange, rejection);
            return;
        }
        exchange.request = null;
        Consumer<FullHttpResponse> respond = response -> {
            setResponse(context, exchange, response);
            writeResponses(context);
        };
        services.dispatcher()
                .dispatchRequest(
                        exchange.body == null ? request : request.withBody(exchange.body.takeBytes()),
                        exchange.cancellation,
                        response -> {
                            // A health checker may half-close after its request, which closes the channel before a task
                            // runs.
                            if (context.executor().inEventLoop()) {
                                respond.accept(response);
                            } else {
                                context.executor().execute(() -> respond.accept(response));
                            }
                        });
    }

    private void rejectMalformedMessage(ChannelHandlerContext context, Throwable cause) {
        Exchange exchange = receivingExchange == null ? addExchange(context) : receivingExchange;
        ErrorCode code = cause instanceof TooLongFrameException ? ErrorCode.TOO_LARGE : ErrorCode.INVALID_REQUEST;
        rejectExchange(
                context,
                exchange,
                new ApiException(
                        code,
                        "malformed HTTP request: " + ApiException.truncateValue(String.valueOf(cause.getMessage()))));
        abandonInput(exchange);
    }

    private void rejectExchange(ChannelHandlerContext context, Exchange exchange, ApiException rejection) {
        exchange.request = null;
        setResponse(context, exchange, services.dispatcher().rejectRequest(rejection));
    }

    private void setResponse(ChannelHandlerContext context, Exchange exchange, FullHttpResponse response) {
        exchange.releaseBody();
        exchange.response = response;
        addUnsentBytes(context, estimateSize(response));
    }

    private void addUnsentBytes(ChannelHandlerContext context, long byteCount) {
        unsentBytes += byteCount;
        if (!removed) {
            responseBudget.setUsage(context.channel(), unsentBytes);
        }
    }

    private static int estimateSize(FullHttpResponse response) {
        return RESPONSE_OVERHEAD_BYTES + response.content().readableBytes();
    }

    /** The end of this request cannot be located in the stream, so the connection closes after its response. */
    private void abandonInput(Exchange exchange) {
        exchange.keepAlive = false;
        receivingExchange = null;
    }

    private void writeResponses(ChannelHandlerContext context) {
        for (Exchange next = unansweredExchanges.peek();
                next != null
                        && next.response != null
                        && finalWrite == null
                        && context.channel().isWritable();
                next = unansweredExchanges.peek()) {
            FullHttpResponse response = next.response;
            unansweredExchanges.remove();
            HttpUtil.setKeepAlive(response, next.keepAlive);
            if (next.crossOrigin) {
                CrossOrigin.allowEveryOrigin(response);
            }
            int byteCount = estimateSize(response);
            ChannelFuture write = context.writeAndFlush(response).addListener(_ -> addUnsentBytes(context, -byteCount));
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
