package io.fairbuzz.client.player;

import io.fairbuzz.protocol.cluster.UrlAuthority;
import io.fairbuzz.protocol.player.ClientMessage;
import io.fairbuzz.protocol.player.CloseCodes;
import io.fairbuzz.protocol.player.MalformedMessageException;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketClientHandshaker;
import io.netty.handler.codec.http.websocketx.WebSocketClientHandshakerFactory;
import io.netty.handler.codec.http.websocketx.WebSocketFrameAggregator;
import io.netty.handler.codec.http.websocketx.WebSocketHandshakeException;
import io.netty.handler.codec.http.websocketx.WebSocketVersion;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.Future;
import java.net.URI;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One WebSocket. Use it only on the event loop of its {@link WebSocketConnector}. */
public final class WebSocketConnection extends ChannelInboundHandlerAdapter implements Connection {
    private static final int MAX_MESSAGE_BYTES = 1 << 20;
    private static final long CLOSE_TIMEOUT_SECONDS = 5;

    private final WebSocketConnector connector;
    private final Listener listener;

    /** Null once the handshake is complete. */
    private @Nullable WebSocketClientHandshaker handshaker;

    private @Nullable ChannelHandlerContext context;
    private @Nullable Future<?> dial;
    private boolean closed;

    WebSocketConnection(WebSocketConnector connector, URI endpoint, Listener listener) {
        this.connector = connector;
        this.listener = listener;
        // Netty would derive Host and Origin from URI.getHost(). Only browsers need to send an Origin.
        HttpHeaders headers = new DefaultHttpHeaders()
                .set(HttpHeaderNames.HOST, UrlAuthority.parse(endpoint).toString());
        this.handshaker = WebSocketClientHandshakerFactory.newHandshaker(
                endpoint,
                WebSocketVersion.V13,
                null,
                false,
                headers,
                MAX_MESSAGE_BYTES,
                /* performMasking= */ true,
                /* allowMaskMismatch= */ false,
                /* forceCloseTimeoutMillis= */ -1,
                /* absoluteUpgradeUrl= */ false,
                /* generateOriginHeader= */ false);
    }

    /** {@link #close} cancels {@code dial}, whose socket would otherwise stay open until the connect timeout. */
    void setDial(Future<?> dial) {
        this.dial = dial;
    }

    public boolean isOpen() {
        return handshaker == null && !closed;
    }

    /** Requires a completed handshake. */
    public Channel getChannel() {
        return Objects.requireNonNull(context).channel();
    }

    /** Holds {@code message} until the next {@link #sendMessage}, so that both share one system call. */
    public void bufferMessage(ClientMessage message) {
        if (context != null && isOpen()) {
            context.write(new TextWebSocketFrame(connector.encodeMessage(message)), context.voidPromise());
        }
    }

    @Override
    public void sendMessage(ClientMessage message) {
        if (context != null && isOpen()) {
            bufferMessage(message);
            context.flush();
        }
    }

    @Override
    public void close(int closeCode) {
        close(closeCode, CloseCodes.getClientReason(closeCode));
    }

    /** Like {@link #close(int)}, with {@code reason} as the text of the close frame. */
    public void close(int closeCode, String reason) {
        boolean sendsCloseFrame = isOpen() && closeCode != ABNORMAL_CLOSURE;
        closed = true;
        if (context != null) {
            if (sendsCloseFrame) {
                sendCloseFrame(context, closeCode, reason);
            } else {
                context.close();
            }
        } else if (dial != null) {
            dial.cancel(false);
        }
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        dial = null;
        this.context = context;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        if (closed) {
            context.close();
        } else if (handshaker != null) {
            handshaker.handshake(context.channel());
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) throws MalformedMessageException {
        try {
            if (closed) {
                if (message instanceof CloseWebSocketFrame) {
                    context.close();
                }
                return;
            }
            if (message instanceof TextWebSocketFrame frame) {
                listener.onMessage(connector.decodeMessage(frame.content()));
            } else if (message instanceof CloseWebSocketFrame frame) {
                reportClose(frame.statusCode() < 0 ? NO_STATUS_RECEIVED : frame.statusCode(), frame.reasonText());
            } else if (message instanceof PingWebSocketFrame frame) {
                byte[] payload = ByteBufUtil.getBytes(frame.content());
                listener.onControlPing(() -> sendPong(payload));
            } else if (message instanceof FullHttpResponse response && handshaker != null) {
                if (response.headers().contains(HttpHeaderNames.SEC_WEBSOCKET_EXTENSIONS)) {
                    throw new WebSocketHandshakeException(
                            "the server selected an extension that the client did not offer");
                }
                handshaker.finishHandshake(context.channel(), response);
                context.pipeline().addBefore(context.name(), null, new WebSocketFrameAggregator(MAX_MESSAGE_BYTES));
                connector.customizePipeline(handshaker.uri(), context.pipeline());
                handshaker = null;
                listener.onOpen();
            }
        } finally {
            ReferenceCountUtil.release(message);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        if (!context.executor().isShuttingDown()) {
            reportClose(ABNORMAL_CLOSURE, "");
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        // A failed write arrives here within sendMessage, which must not call the listener.
        context.executor().execute(() -> handleFailure(cause));
    }

    void handleFailure(Throwable cause) {
        connector.logFailure(cause);
        reportClose(ABNORMAL_CLOSURE, "");
    }

    /** The server closes the socket (RFC 6455, section 7.1.1). Input for a closed one causes a reset, which can discard the frame. */
    private static void sendCloseFrame(ChannelHandlerContext context, int closeCode, String reason) {
        context.writeAndFlush(new CloseWebSocketFrame(closeCode, reason));
        Future<?> timer = context.executor().schedule(() -> context.close(), CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        context.channel().closeFuture().addListener(unused -> timer.cancel(false));
    }

    private void sendPong(byte[] payload) {
        if (context != null && isOpen()) {
            context.writeAndFlush(new PongWebSocketFrame(Unpooled.wrappedBuffer(payload)), context.voidPromise());
        }
    }

    private void reportClose(int closeCode, String reason) {
        if (!closed) {
            close(CloseReplies.selectCode(closeCode));
            listener.onClose(closeCode, reason);
        }
    }
}
