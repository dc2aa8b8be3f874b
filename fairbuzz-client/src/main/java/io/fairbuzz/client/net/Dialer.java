package io.fairbuzz.client.net;

import io.fairbuzz.protocol.cluster.UrlAuthority;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/**
 * Opens one connection without blocking the event loop. It tries each address of the host, starting the next attempt
 * when the previous one fails or is slow, and keeps the first that connects (RFC 8305, section 5).
 */
public final class Dialer {
    private static final long ATTEMPT_DELAY_MS = 250;

    private final List<Channel> channels = new ArrayList<>(1);
    private final Bootstrap bootstrap;
    private final EventLoop eventLoop;
    private final Promise<Channel> result;
    private final String host;
    private final int port;
    private final @Nullable SslContext tlsContext;
    private final ChannelHandler[] handlers;
    private int failureCount;

    /**
     * Creates a dialer that does nothing until {@link #openChannel()}.
     *
     * @param bootstrap a template whose group is one event loop
     * @param tlsContext null for plaintext
     * @param handlers added to the connected channel, before its {@code channelActive} event
     */
    public Dialer(Bootstrap bootstrap, URI url, @Nullable SslContext tlsContext, ChannelHandler... handlers) {
        this.bootstrap = bootstrap;
        this.eventLoop = bootstrap.config().group().next();
        this.result = eventLoop.newPromise();
        UrlAuthority authority = UrlAuthority.parse(url);
        this.host = authority.host();
        this.port = authority.port() >= 0 ? authority.port() : tlsContext == null ? 80 : 443;
        this.tlsContext = tlsContext;
        this.handlers = handlers;
    }

    /** Call it once, on the event loop. Canceling the result closes the attempts in progress. */
    public Future<Channel> openChannel() {
        return openChannel(NameResolver.SYSTEM);
    }

    Future<Channel> openChannel(NameResolver resolver) {
        result.addListener(unused -> closeOtherChannels());
        resolver.resolveHost(host)
                .whenCompleteAsync(
                        (addresses, failure) -> {
                            if (failure == null) {
                                startAttempt(addresses, 0);
                            } else {
                                result.tryFailure(failure);
                            }
                        },
                        eventLoop);
        return result;
    }

    /** Both the failure and the timer of an attempt call this for its successor; the earlier one starts it. */
    private void startAttempt(List<InetAddress> addresses, int index) {
        if (result.isDone() || index < channels.size() || index == addresses.size()) {
            return;
        }
        ChannelFuture attempt =
                bootstrap.clone().handler(new PipelineInstaller()).connect(addresses.get(index), port);
        channels.add(attempt.channel());
        attempt.addListener(unused -> {
            if (!attempt.isSuccess()) {
                // A failure to create the socket is reported on Netty's global executor.
                eventLoop.execute(() -> {
                    if (++failureCount == addresses.size()) {
                        result.tryFailure(attempt.cause());
                    }
                    startAttempt(addresses, index + 1);
                });
            }
        });
        if (index + 1 < addresses.size()) {
            eventLoop.schedule(() -> startAttempt(addresses, index + 1), ATTEMPT_DELAY_MS, TimeUnit.MILLISECONDS);
        }
    }

    private void closeOtherChannels() {
        for (Channel channel : channels) {
            if (channel != result.getNow() && channel.isRegistered()) {
                channel.close();
            }
        }
    }

    private SslHandler createTlsHandler(SslContext context, Channel channel) {
        SslHandler handler = context.newHandler(channel.alloc(), host, port);
        // Netty 4.1 does not verify the certificate's host name by default.
        SSLParameters parameters = handler.engine().getSSLParameters();
        parameters.setEndpointIdentificationAlgorithm("HTTPS");
        handler.engine().setSSLParameters(parameters);
        return handler;
    }

    private final class PipelineInstaller extends ChannelInboundHandlerAdapter {
        @Override
        public void channelActive(ChannelHandlerContext context) {
            if (result.isDone()) {
                return;
            }
            if (tlsContext != null) {
                context.pipeline().addLast(createTlsHandler(tlsContext, context.channel()));
            }
            context.pipeline().addLast(handlers).remove(this).fireChannelActive();
            result.trySuccess(context.channel());
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            result.tryFailure(cause);
        }
    }
}
