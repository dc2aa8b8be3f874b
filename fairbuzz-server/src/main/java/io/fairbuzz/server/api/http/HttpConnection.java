package io.fairbuzz.server.api.http;

import io.fairbuzz.protocol.host.HostLimits;
import io.fairbuzz.server.auth.ApiKey;
import io.fairbuzz.server.auth.Scope;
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
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.timeout.IdleStateEvent;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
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
 * first valid API key, its {@link ApiKey} is fired through the pipeline as a user event.
 */
public final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
    private static final Logger LOGGER = LoggerFactory.getLogger(HttpConnection.class);
    private static final long MAX_DISCARDED_BYTES = 64L << 20;

    private static final int MAX_PUBLIC_BODY_BYTES = 2_048;
    /** The heap of a response's headers and exchange. */
    private static final int RESPONSE_OVERHEAD_BYTES = 1_024;

    /** What all connections of a node share. */
    public record Services(
            Router router,
            RequestDispatcher dispatcher,
            AuditLog auditLog,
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

        /** Null for a public route other than a POST, whose body is discarded, and once released. */
        @Nullable
        RequestBody body;

        @Nullable
        FullHttpResponse response;

        /** Null unless the request is a write that has not been logged yet. */
        AuditLog.@Nullable PendingWrite auditedWrite;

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

    public HttpConnection(Services services) {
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
            exchange.auditedWrite =
                    AuditLog.startWrite(request, head, context.channel().remoteAddress());
            Router.authorizeRequest(request);
            long declaredBytes = HttpUtil.getContentLength(head, 0L);
            checkBodySize(request, declaredBytes);
            exchange.request = request;
            exchange.authorization = head.headers().get(HttpHeaderNames.AUTHORIZATION, "");
            if (request.route().scope() != Scope.PUBLIC) {
                exchange.body = new RequestBody(services.requestBodies(), declaredBytes);
            } else if (isPublicPost(request)) {
                // A connection receives one body at a time, and must not take from the hosts' budget.
                exchange.body =
                        new RequestBody(new RequestBody.Budget(MAX_PUBLIC_BODY_BYTES, new AtomicLong()), declaredBytes);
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

    private @Nullable ApiKey authenticateRequest(ChannelHandlerContext context, HttpRequest head) {
        ApiKey key = services.router().findApiKey(head.headers().get(HttpHeaderNames.AUTHORIZATION, ""));
        if (key != null && responseBudget != services.hostResponses()) {
            responseBudget.setUsage(context.channel(), 0);
            responseBudget = services.hostResponses();
            context.pipeline().fireUserEventTriggered(key);
        }
        return key;
    }

    private void receiveContent(ChannelHandlerContext context, Exchange exchange, HttpContent content) {
        exchange.bodyByteCount += content.content().readableBytes();
        try {
            if (exchange.request != null) {
                checkBodySize(exchange.request, exchange.bodyByteCount);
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
        // The key may have been changed or revoked while the body arrived.
        if (hasLostKey(exchange, request)) {
            rejectExchange(context, exchange, Router.createUnauthorizedError());
            return;
        }
        exchange.request = null;
        exchange.cancellation.setKeyCheck(() -> hasLostKey(exchange, request));
        Consumer<FullHttpResponse> respond = response -> {
            // A long poll can outlast its key. A write has taken effect, and reports that.
            if (!request.route().scope().isWrite() && hasLostKey(exchange, request)) {
                response.release();
                rejectExchange(context, exchange, Router.createUnauthorizedError());
            } else {
                setResponse(context, exchange, response);
            }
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

    private boolean hasLostKey(Exchange exchange, ApiRequest request) {
        return request.key() != null && !request.key().equals(services.router().findApiKey(exchange.authorization));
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
        if (exchange.auditedWrite != null) {
            services.auditLog().finishWrite(exchange.auditedWrite, response);
            exchange.auditedWrite = null;
        }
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

    private static boolean isPublicPost(ApiRequest request) {
        return request.route().scope() == Scope.PUBLIC
                && request.route().method().equals(HttpMethod.POST);
    }

    private static void checkBodySize(ApiRequest request, long byteCount) {
        int maxByteCount = isPublicPost(request) ? MAX_PUBLIC_BODY_BYTES : HostLimits.MAX_BODY_BYTES;
        if (byteCount > maxByteCount) {
            throw new ApiException(ErrorCode.TOO_LARGE, "the request body must be at most " + maxByteCount + " bytes");
        }
    }
}
