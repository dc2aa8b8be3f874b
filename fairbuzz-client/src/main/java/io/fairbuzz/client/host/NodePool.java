package io.fairbuzz.client.host;

import io.fairbuzz.protocol.cluster.UrlAuthority;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The connections to one node. Confined to the client's event loop. */
final class NodePool {
    private static final int MAX_CONNECTION_COUNT = 1_024;
    /** As many as a node accepts. */
    private static final int MAX_LONG_POLL_COUNT = 20_000;

    private static final long FAILURE_PENALTY_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final Map<HostCall.Kind, List<NodeConnection>> connectionsByKind = new EnumMap<>(HostCall.Kind.class);

    private final EventLoop eventLoop;
    private final URI url;
    private final String hostHeader;
    private final String pathPrefix;
    private final HostClientOptions options;
    private final @Nullable SslContext tlsContext;
    private long penaltyEndNanos = System.nanoTime();

    NodePool(EventLoop eventLoop, URI url, HostClientOptions options, @Nullable SslContext tlsContext) {
        this.eventLoop = eventLoop;
        this.url = url;
        this.hostHeader = UrlAuthority.parse(url).toString();
        this.pathPrefix = url.getRawPath().replaceFirst("/$", "");
        this.options = options;
        this.tlsContext = tlsContext;
    }

    URI getUrl() {
        return url;
    }

    boolean hasRecentFailure() {
        return System.nanoTime() - penaltyEndNanos < 0;
    }

    void recordFailure() {
        penaltyEndNanos = System.nanoTime() + FAILURE_PENALTY_NANOS;
    }

    CompletableFuture<HostResponse> sendCall(HostCall call, boolean isPipelined) {
        HostCall.Kind kind = call.getKind();
        int maxConnectionCount = kind == HostCall.Kind.WAITING ? MAX_LONG_POLL_COUNT : MAX_CONNECTION_COUNT;
        NodeConnection connection = acquireConnection(
                connectionsByKind.computeIfAbsent(kind, unused -> new ArrayList<>()), maxConnectionCount, isPipelined);
        if (connection == null) {
            return CompletableFuture.failedFuture(
                    new IOException("all " + maxConnectionCount + " connections to " + url + " are busy"));
        }
        FullHttpRequest request = new DefaultFullHttpRequest(
                HttpVersion.HTTP_1_1, call.method(), pathPrefix + call.target(), Unpooled.wrappedBuffer(call.body()));
        request.headers()
                .set(HttpHeaderNames.HOST, hostHeader)
                .set(HttpHeaderNames.AUTHORIZATION, "Bearer " + options.apiKey())
                .set(HttpHeaderNames.ACCEPT_ENCODING, HttpHeaderValues.IDENTITY);
        if (call.body().length > 0 || !call.method().equals(HttpMethod.GET)) {
            request.headers()
                    .set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON)
                    .setInt(HttpHeaderNames.CONTENT_LENGTH, call.body().length);
        }
        return connection.sendRequest(
                request, isPipelined, options.attemptTimeout().toMillis() + call.waitMs());
    }

    private @Nullable NodeConnection acquireConnection(
            List<NodeConnection> connections, int maxConnectionCount, boolean isPipelined) {
        connections.removeIf(NodeConnection::isClosed);
        for (NodeConnection connection : connections) {
            if (connection.canSend(isPipelined)) {
                return connection;
            }
        }
        if (connections.size() >= maxConnectionCount) {
            return null;
        }
        NodeConnection connection = new NodeConnection(eventLoop, url, tlsContext);
        connections.add(connection);
        return connection;
    }
}
