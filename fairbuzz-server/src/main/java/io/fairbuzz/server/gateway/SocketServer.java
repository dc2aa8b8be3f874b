package io.fairbuzz.server.gateway;

import io.fairbuzz.server.memory.ConnectionBudget;
import io.fairbuzz.server.memory.MemoryLimits;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** The listening socket and event loops of the client port. Thread-safe. */
final class SocketServer implements AutoCloseable {
    /** Browsers send the cookies of every application on the domain, which can exceed Netty's default of 8 KiB. */
    static final int MAX_HEADER_BYTES = 64 * 1024;

    /**
     * The 16 reads of one readiness event then cover over 900 KB, which is more than the rate limit admits. So one event
     * empties the socket of a conforming client, as {@link DrainTracker} assumes.
     */
    private static final RecvByteBufAllocator RECEIVE_ALLOCATOR =
            new AdaptiveRecvByteBufAllocator(2048, 2048, 65_536).maxMessagesPerRead(16);

    private final EventLoopGroup eventLoops;
    private final ConnectionAdmission admission;
    private final ConnectionBudget anonymousInput;
    private final Channel serverChannel;

    /** Empty without TLS. Not modified once the port is bound. */
    private final Map<EventExecutor, HandshakeQueue> handshakeQueues = new HashMap<>();

    /** Binds the port. {@code serviceFactory} runs once on each event loop. */
    SocketServer(
            ClientPortOptions options,
            Duration handshakeTimeout,
            boolean useEpoll,
            Function<GatewayEventLoop, PlayerService> serviceFactory)
            throws IOException {
        this(options, MemoryLimits.DEFAULT, handshakeTimeout, useEpoll, serviceFactory);
    }

    SocketServer(
            ClientPortOptions options,
            MemoryLimits limits,
            Duration handshakeTimeout,
            boolean useEpoll,
            Function<GatewayEventLoop, PlayerService> serviceFactory)
            throws IOException {
        admission = new ConnectionAdmission(options.maxConnectionCount(), limits, options.meterRegistry());
        anonymousInput = new ConnectionBudget("anonymous_input", limits.anonymousInputBytes(), options.meterRegistry());
        eventLoops = createEventLoops(options.eventLoopCount(), useEpoll, options.meterRegistry(), admission);
        AcceptThrottle acceptThrottle = new AcceptThrottle();
        for (EventExecutor executor : eventLoops) {
            GatewayEventLoop loop = (GatewayEventLoop) executor;
            loop.submit(() -> loop.setService(serviceFactory.apply(loop))).syncUninterruptibly();
            if (options.tlsContext() != null) {
                handshakeQueues.put(
                        loop,
                        new HandshakeQueue(
                                loop,
                                options.tlsContext(),
                                loop::recordDelayedConnection,
                                loop::recordRefusedConnection,
                                acceptThrottle,
                                options.meterRegistry()));
            }
        }
        ChannelFuture binding = new ServerBootstrap()
                .group(eventLoops)
                .channel(useEpoll ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .option(
                        ChannelOption.SO_BACKLOG,
                        options.tlsContext() == null ? NetUtil.SOMAXCONN : AcceptThrottle.BACKLOG_SIZE)
                .handler(new AcceptQueueMonitor(admission, acceptThrottle, options.eventLoopCount()))
                .childOption(ChannelOption.RECVBUF_ALLOCATOR, RECEIVE_ALLOCATOR)
                .childHandler(new ChannelInitializer<Channel>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        initializeConnection(channel, options, handshakeTimeout);
                    }
                })
                .bind(options.bindAddress())
                .awaitUninterruptibly();
        serverChannel = binding.channel();
        acceptThrottle.setServerChannel(serverChannel);
        if (!binding.isSuccess()) {
            close();
            throw new IOException(
                    "cannot listen on " + options.bindAddress() + ": "
                            + binding.cause().getMessage(),
                    binding.cause());
        }
    }

    InetSocketAddress getLocalAddress() {
        return (InetSocketAddress) serverChannel.localAddress();
    }

    boolean isFullOfPlayers() {
        return admission.isFullOfPlayers();
    }

    int getPlayerConnectionCount() {
        return admission.getPlayerCount();
    }

    @Override
    public void close() {
        eventLoops.shutdownGracefully(0, 2, TimeUnit.SECONDS).syncUninterruptibly();
    }

    private void initializeConnection(Channel channel, ClientPortOptions options, Duration handshakeTimeout) {
        admission.addEvictable(channel);
        channel.pipeline().addLast(new AnonymousInputMeter(anonymousInput, admission));
        HandshakeQueue handshakeQueue = handshakeQueues.get(channel.eventLoop());
        if (handshakeQueue != null) {
            channel.pipeline().addLast(handshakeQueue.createGate());
        }
        channel.pipeline()
                .addLast(
                        new HttpServerCodec(new HttpDecoderConfig().setMaxHeaderSize(MAX_HEADER_BYTES)),
                        new UpgradeHandler(channel, options.httpInitializer(), admission, handshakeTimeout));
    }

    private static EventLoopGroup createEventLoops(
            int count, boolean useEpoll, MeterRegistry meterRegistry, ConnectionAdmission admission) {
        // The handler factory is unused: each loop creates its own around its DrainTracker.
        return new MultiThreadIoEventLoopGroup(count, new DefaultThreadFactory("gateway"), NioIoHandler.newFactory()) {
            @Override
            protected IoEventLoop newChild(Executor executor, IoHandlerFactory handlerFactory, Object... arguments) {
                return new GatewayEventLoop(this, executor, useEpoll, meterRegistry, admission);
            }
        };
    }
}
