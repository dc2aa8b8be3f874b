package io.fairbuzz.server.transport;

import io.fairbuzz.server.memory.FileDescriptorLimit;
import io.fairbuzz.server.transport.TransportException.Reason;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The node transport over TCP with mutual TLS 1.3.
 *
 * <p>A node sends only on connections that it opened itself, on demand. Bulk data has its own connections and its own
 * thread, so that it delays no heartbeat.
 */
public final class NettyNodeTransport implements NodeTransport {
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(90);
    private static final int MAX_INBOUND_CONNECTIONS = 4096;

    private final NodeCredentials credentials;
    private final String localNodeId;
    private final HandlerRegistry handlers = new HandlerRegistry();
    private final Handshaker handshaker;
    private final TransportLoop priorityLoop;
    private final TransportLoop bulkLoop;
    private final AtomicLong lastRequestId = new AtomicLong();
    private volatile @Nullable Channel serverChannel;

    /** Creates a transport whose outbound connections originate from {@code sourceAddress}, if that is not null. */
    public NettyNodeTransport(
            NodeCredentials credentials,
            AddressResolver resolver,
            @Nullable InetAddress sourceAddress,
            MeterRegistry meters) {
        this(credentials, resolver, sourceAddress, meters, IDLE_TIMEOUT, ProtocolVersions.SUPPORTED);
    }

    NettyNodeTransport(
            NodeCredentials credentials,
            AddressResolver resolver,
            @Nullable InetAddress sourceAddress,
            MeterRegistry meters,
            Duration idleTimeout,
            ProtocolVersions versions) {
        handshaker = new Handshaker(versions);
        this.credentials = credentials;
        localNodeId = credentials.getNodeId();
        Connector connector = new Connector(credentials.createClientContext(), resolver, sourceAddress);
        priorityLoop = new TransportLoop(false, connector, handshaker, handlers, idleTimeout, meters);
        bulkLoop = new TransportLoop(true, connector, handshaker, handlers, idleTimeout, meters);
    }

    /** Starts accepting connections and returns the bound address. */
    public InetSocketAddress listen(InetSocketAddress address) throws IOException {
        SslContext sslContext = credentials.createServerContext();
        ChannelFuture bound = new ServerBootstrap()
                .group(priorityLoop.eventLoop)
                .channel(EpollServerSocketChannel.class)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        acceptConnection(channel, sslContext);
                    }
                })
                .bind(
                        address.isUnresolved()
                                ? new InetSocketAddress(address.getHostString(), address.getPort())
                                : address)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw new IOException(
                    "cannot listen for nodes on " + new Destination.Address(address) + ": " + bound.cause(),
                    bound.cause());
        }
        serverChannel = bound.channel();
        return (InetSocketAddress) bound.channel().localAddress();
    }

    private void acceptConnection(Channel channel, SslContext sslContext) {
        priorityLoop.closeOldestHandshakes(computeMaxHandshakeCount() - 1);
        if (priorityLoop.getInboundCount() >= MAX_INBOUND_CONNECTIONS) {
            channel.close();
            return;
        }
        InboundConnection connection = new InboundConnection(priorityLoop, bulkLoop, channel, sslContext);
        channel.pipeline().addLast(connection);
        priorityLoop.addHandshake(connection);
    }

    /** At most a quarter of the file descriptors that the client port's default limit leaves to storage and peers. */
    static int computeMaxHandshakeCount() {
        return Math.clamp(FileDescriptorLimit.computeReservedCount() / 4, 1, MAX_INBOUND_CONNECTIONS / 8);
    }

    @Override
    public String getLocalNodeId() {
        return localNodeId;
    }

    /**
     * Two processes with one node ID would have one vote each. So each states its {@code advertisedAddress}, and its replication requests and
     * responses count only while {@code check} accepts its node ID and that address. Must precede the first connection.
     */
    public void setProcessCheck(String advertisedAddress, AddressCheck check) {
        handshaker.setProcessCheck(advertisedAddress, check);
    }

    /** Also tells apart two processes that advertise the same address. Must precede the first connection. */
    public void setGenerations(ProcessGenerations generations) {
        handshaker.setGenerations(generations);
    }

    /** Binds this node to a cluster. Existing connections are closed, because they were accepted without the ID. */
    public void setClusterId(String clusterId) {
        handshaker.setClusterId(clusterId);
        for (TransportLoop loop : List.of(priorityLoop, bulkLoop)) {
            loop.closeConnections("this node has joined cluster " + clusterId);
        }
    }

    @Override
    public boolean hasUnresponsivePeer() {
        return priorityLoop.unresponsivePeers.hasPeer();
    }

    @Override
    public boolean isClaimedByOtherCluster() {
        return handshaker.isClaimedByOtherCluster();
    }

    @Override
    public int getProtocolVersion(String nodeId) {
        return handshaker.getProtocolVersion(nodeId);
    }

    @Override
    public void send(String nodeId, MessageType type, byte[] payload) {
        Frame message = createFrame(Frame.MESSAGE, type, 0, payload);
        if (nodeId.equals(localNodeId)) {
            handlers.dispatchMessage(localNodeId, message);
        } else {
            selectLoop(type).sendMessage(new Destination.Node(nodeId), message);
        }
    }

    @Override
    public CompletableFuture<byte[]> request(String nodeId, MessageType type, byte[] payload, Duration timeout) {
        Destination destination = new Destination.Node(nodeId);
        if (!nodeId.equals(localNodeId)) {
            return sendRequest(destination, type, payload, timeout);
        }
        CompletableFuture<byte[]> response = new CompletableFuture<>();
        handlers.dispatchRequest(localNodeId, createFrame(Frame.REQUEST, type, 0, payload), response);
        if (!response.isDone()) {
            scheduleTimeout(destination, response, timeout);
        }
        return response;
    }

    private void scheduleTimeout(Destination destination, CompletableFuture<byte[]> response, Duration timeout) {
        try {
            Future<?> timeoutTask = priorityLoop.eventLoop.schedule(
                    () -> response.completeExceptionally(TransportException.createTimeout(destination, timeout)),
                    timeout.toNanos(),
                    TimeUnit.NANOSECONDS);
            response.whenComplete((_, _) -> timeoutTask.cancel(false));
        } catch (RejectedExecutionException e) {
            response.completeExceptionally(new TransportException(Reason.DISCONNECTED, "the transport is closed"));
        }
    }

    @Override
    public CompletableFuture<byte[]> requestAddress(
            InetSocketAddress address, MessageType type, byte[] payload, Duration timeout) {
        return priorityLoop.connector.tryEachHost(
                address, () -> sendRequest(new Destination.Address(address), type, payload, timeout));
    }

    private CompletableFuture<byte[]> sendRequest(
            Destination destination, MessageType type, byte[] payload, Duration timeout) {
        CompletableFuture<byte[]> response = new CompletableFuture<>();
        Frame request = createFrame(Frame.REQUEST, type, lastRequestId.incrementAndGet(), payload);
        selectLoop(type).sendRequest(destination, request, response, timeout);
        return response;
    }

    private static Frame createFrame(int kind, MessageType type, long id, byte[] payload) {
        if (payload.length > MAX_PAYLOAD_BYTES) {
            throw new IllegalArgumentException(Frame.describeOversizedPayload(payload.length));
        }
        return new Frame(kind, type.getCode(), id, payload);
    }

    private TransportLoop selectLoop(MessageType type) {
        return type.isBulk() ? bulkLoop : priorityLoop;
    }

    @Override
    public void registerMessageHandler(MessageType type, MessageHandler handler) {
        handlers.registerMessageHandler(type, handler);
    }

    @Override
    public void registerRequestHandler(MessageType type, RequestHandler handler) {
        handlers.registerRequestHandler(type, handler);
    }

    @Override
    public void addDisconnectListener(Consumer<String> listener) {
        handlers.addDisconnectListener(listener);
    }

    @Override
    public void close() {
        Channel channel = serverChannel;
        if (channel != null && channel.isOpen()) {
            channel.close().awaitUninterruptibly();
        }
        priorityLoop.close();
        bulkLoop.close();
    }
}
