package io.fairbuzz.client.player;

import io.fairbuzz.client.net.Dialer;
import io.fairbuzz.protocol.player.ClientMessage;
import io.fairbuzz.protocol.player.ClientMessageCodec;
import io.fairbuzz.protocol.player.JsonBuffer;
import io.fairbuzz.protocol.player.MalformedMessageException;
import io.fairbuzz.protocol.player.ServerMessage;
import io.fairbuzz.protocol.player.ServerMessageCodec;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.function.BiConsumer;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens {@code ws} and {@code wss} connections on one event loop. Configure it before the first connection. */
public final class WebSocketConnector implements Connector {
    /** The name of the pipeline's last handler, which reads and writes {@code TextWebSocketFrame}s. */
    public static final String HANDLER_NAME = "player";

    private static final Logger LOGGER = LoggerFactory.getLogger(WebSocketConnector.class);
    private static final int MAX_HANDSHAKE_BYTES = 16_384;

    /** Decodes the payload in the first {@code length} bytes of {@code bytes}, which are reused after the call. */
    @FunctionalInterface
    public interface MessageDecoder {
        ServerMessage decodeMessage(byte[] bytes, int length) throws MalformedMessageException;
    }

    private final EventLoop eventLoop;
    private final Bootstrap bootstrap;
    private final JsonBuffer encodeBuffer = new JsonBuffer();
    private byte[] decodeBuffer = new byte[1024];
    private MessageDecoder decoder = (bytes, length) -> ServerMessageCodec.decode(bytes, 0, length);
    private BiConsumer<URI, ChannelPipeline> pipelineCustomizer = (endpoint, pipeline) -> {};
    private @Nullable SslContext sslContext;
    private String lastWarning = "";

    /** {@code eventLoop} must use epoll if that is available, and otherwise NIO. */
    public WebSocketConnector(EventLoop eventLoop) {
        this.eventLoop = eventLoop;
        this.bootstrap = new Bootstrap()
                .group(eventLoop)
                .channel(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class)
                .option(ChannelOption.TCP_NODELAY, true);
    }

    /** Returns the template of every connection, on which a caller may set socket options or a local address. */
    public Bootstrap getBootstrap() {
        return bootstrap;
    }

    public void setDecoder(MessageDecoder decoder) {
        this.decoder = decoder;
    }

    /** {@code customizer} runs after each handshake, and may insert handlers before {@link #HANDLER_NAME}. */
    public void setPipelineCustomizer(BiConsumer<URI, ChannelPipeline> customizer) {
        this.pipelineCustomizer = customizer;
    }

    /** Replaces the default context for {@code wss} endpoints, which uses the JVM's trust store. */
    public void setSslContext(SslContext sslContext) {
        this.sslContext = sslContext;
    }

    @Override
    public WebSocketConnection openConnection(String endpoint, Connection.Listener listener) {
        URI uri = URI.create(endpoint);
        SslContext tlsContext = "wss".equalsIgnoreCase(uri.getScheme()) ? getSslContext() : null;
        WebSocketConnection connection = new WebSocketConnection(this, uri, listener);
        ChannelInitializer<Channel> initializer = new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                channel.pipeline()
                        .addLast(new HttpClientCodec(), new HttpObjectAggregator(MAX_HANDSHAKE_BYTES))
                        .addLast(HANDLER_NAME, connection);
            }
        };
        Future<Channel> dial = new Dialer(bootstrap, uri, tlsContext, initializer).openChannel();
        connection.setDial(dial);
        dial.addListener(future -> {
            if (!future.isSuccess() && !future.isCancelled()) {
                eventLoop.execute(() -> connection.handleFailure(future.cause()));
            }
        });
        return connection;
    }

    /** An I/O error is routine. Another failure, such as the open-file limit, is a warning unless it repeats the last. */
    void logFailure(Throwable failure) {
        Throwable cause = failure;
        while (cause.getCause() != null) {
            cause = cause.getCause();
        }
        String description = cause.toString();
        if (failure instanceof IOException || description.equals(lastWarning)) {
            LOGGER.debug("A player connection failed: {}", description);
        } else {
            lastWarning = description;
            LOGGER.warn("A player connection failed: {}", description);
        }
    }

    void customizePipeline(URI endpoint, ChannelPipeline pipeline) {
        pipelineCustomizer.accept(endpoint, pipeline);
    }

    ByteBuf encodeMessage(ClientMessage message) {
        ClientMessageCodec.encode(message, encodeBuffer.clear());
        return Unpooled.wrappedBuffer(encodeBuffer.toByteArray());
    }

    ServerMessage decodeMessage(ByteBuf payload) throws MalformedMessageException {
        int length = payload.readableBytes();
        if (length > decodeBuffer.length) {
            decodeBuffer = new byte[2 * length];
        }
        payload.readBytes(decodeBuffer, 0, length);
        return decoder.decodeMessage(decodeBuffer, length);
    }

    private SslContext getSslContext() {
        if (sslContext == null) {
            try {
                sslContext = SslContextBuilder.forClient().build();
            } catch (SSLException e) {
                throw new UncheckedIOException(e);
            }
        }
        return sslContext;
    }
}
