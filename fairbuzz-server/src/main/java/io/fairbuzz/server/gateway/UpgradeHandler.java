package io.fairbuzz.server.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fairbuzz.protocol.player.PlayerProtocol;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.websocketx.WebSocketFrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocketFrameEncoder;
import io.netty.handler.codec.http.websocketx.WebSocketHandshakeException;
import io.netty.handler.codec.http.websocketx.WebSocketServerHandshaker13;
import io.netty.util.ReferenceCountUtil;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Turns a handshake for {@code /v1/play} into a {@link PlayerChannel}, and passes every other request to the host API. */
final class UpgradeHandler extends ChannelInboundHandlerAdapter {
    private static final String WEBSOCKET_VERSION = "13";

    /** What a request target in absolute form (RFC 9112, section 3.2.2) has in place of the first slash of its origin form. */
    private static final Pattern ABSOLUTE_FORM_PREFIX = Pattern.compile("^(?i:https?)://[^/?#]+/?");

    private static final Pattern NODE_PARAMETER =
            Pattern.compile("[?&]" + PlayerProtocol.NODE_PARAMETER + "=([^&]{1,63})");

    private static final String HANDSHAKE_PROBLEM = """
            {"type":"about:blank","title":"Bad Request","status":400,"code":"invalid_handshake",\
            "detail":"/v1/play needs a WebSocket handshake with Sec-WebSocket-Version 13; \
            a proxy must pass the Upgrade and Connection headers"}""";

    private final Consumer<ChannelPipeline> httpInitializer;
    private final ConnectionAdmission admission;
    private final Duration handshakeTimeout;
    private final Future<?> requestTimeout;
    private boolean hasRequest;
    private boolean hasHttpHandlers;
    private boolean rejected;

    /** {@code handshakeTimeout} limits the wait for the first request, and again the wait for the join. */
    UpgradeHandler(
            Channel channel,
            Consumer<ChannelPipeline> httpInitializer,
            ConnectionAdmission admission,
            Duration handshakeTimeout) {
        this.httpInitializer = httpInitializer;
        this.admission = admission;
        this.handshakeTimeout = handshakeTimeout;
        this.requestTimeout = ((GatewayEventLoop) channel.eventLoop()).scheduleTimeout(handshakeTimeout, () -> {
            if (!hasRequest) {
                channel.close();
            }
        });
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (rejected) {
            ReferenceCountUtil.release(message);
            return;
        }
        if (message instanceof HttpRequest request) {
            hasRequest = true;
            requestTimeout.cancel(false);
            request.setUri(ABSOLUTE_FORM_PREFIX.matcher(request.uri()).replaceFirst("/"));
            if (request.decoderResult().isSuccess() && isHandshake(request)) {
                upgradeConnection(context, request);
                return;
            }
            if (!hasHttpHandlers) {
                hasHttpHandlers = true;
                httpInitializer.accept(context.pipeline());
            }
        }
        context.fireChannelRead(message);
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        requestTimeout.cancel(false);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (hasHttpHandlers) {
            context.fireExceptionCaught(cause);
        } else {
            context.close(); // A reset or a failed TLS handshake, which any client can cause.
        }
    }

    /**
     * The key identifies a handshake whose Upgrade header a proxy has removed, which gets an explanatory 400. An offer of another
     * protocol, such as h2c, is ignored.
     */
    private static boolean isHandshake(HttpRequest request) {
        String uri = request.uri();
        return (uri.equals(PlayerProtocol.PATH) || uri.startsWith(PlayerProtocol.PATH + "?"))
                && (request.headers().containsValue(HttpHeaderNames.UPGRADE, HttpHeaderValues.WEBSOCKET, true)
                        || request.headers().contains(HttpHeaderNames.SEC_WEBSOCKET_KEY));
    }

    private void upgradeConnection(ChannelHandlerContext context, HttpRequest request) {
        ChannelPipeline pipeline = context.pipeline();
        while (pipeline.last() != this) {
            pipeline.removeLast(); // The host API's handlers, if a proxy reuses its connection.
        }
        ChannelFuture handshakeWrite = tryHandshake(context.channel(), request);
        if (handshakeWrite == null) {
            rejectHandshake(context.channel());
            return;
        }
        // FrameReader and FrameWriter replace the codec that the handshake installs.
        pipeline.remove(WebSocketFrameEncoder.class);
        pipeline.remove(WebSocketFrameDecoder.class);
        if (pipeline.get(AnonymousInputMeter.class) != null) {
            pipeline.remove(AnonymousInputMeter.class);
        }
        PlayerChannel player =
                new PlayerChannel(handshakeWrite, handshakeTimeout, admission, findRequestedNodeId(request.uri()));
        pipeline.replace(this, "player", player);
        player.closeIfPortIsFull();
    }

    private static @Nullable String findRequestedNodeId(String uri) {
        Matcher matcher = NODE_PARAMETER.matcher(uri);
        return matcher.find() ? matcher.group(1) : null;
    }

    /** Returns the write of the response, or null if {@code request} is not a valid handshake. */
    private static @Nullable ChannelFuture tryHandshake(Channel channel, HttpRequest request) {
        if (!WEBSOCKET_VERSION.equals(request.headers().get(HttpHeaderNames.SEC_WEBSOCKET_VERSION))) {
            return null;
        }
        DefaultFullHttpRequest fullRequest = new DefaultFullHttpRequest(
                request.protocolVersion(),
                request.method(),
                request.uri(),
                Unpooled.EMPTY_BUFFER,
                request.headers(),
                EmptyHttpHeaders.INSTANCE);
        try {
            return new WebSocketServerHandshaker13(request.uri(), null, false, PlayerProtocol.MAX_CLIENT_FRAME_BYTES)
                    .handshake(channel, fullRequest)
                    .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);

        } catch (WebSocketHandshakeException _) {
            return null;
        }
    }

    private void rejectHandshake(Channel channel) {
        rejected = true;
        FullHttpResponse response = new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1, HttpResponseStatus.BAD_REQUEST, Unpooled.copiedBuffer(HANDSHAKE_PROBLEM, UTF_8));
        response.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, "application/problem+json")
                .set(HttpHeaderNames.DATE, Date.from(Instant.now()))
                .set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE)
                .set(HttpHeaderNames.SEC_WEBSOCKET_VERSION, WEBSOCKET_VERSION)
                .setInt(HttpHeaderNames.CONTENT_LENGTH, response.content().readableBytes());
        ClosingHandler.writeAndClose(channel, response);
    }
}
