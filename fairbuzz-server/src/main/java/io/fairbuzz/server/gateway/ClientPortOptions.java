package io.fairbuzz.server.gateway;

import io.fairbuzz.server.memory.FileDescriptorLimit;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Socket settings of the client port.
 *
 * @param maxConnectionCount limit of player and host connections together
 * @param tlsContext asked for each new connection, so it may return a reloaded certificate; null serves plaintext
 * @param httpInitializer appends the host API's handlers to a pipeline that already decodes HTTP; they run on the
 *     players' event loops and must not block
 */
public record ClientPortOptions(
        InetSocketAddress bindAddress,
        int eventLoopCount,
        int maxConnectionCount,
        @Nullable Supplier<SslContext> tlsContext,
        Consumer<ChannelPipeline> httpInitializer,
        MeterRegistry meterRegistry) {
    /** Heap reserved for each connection: about twice what a player uses on its gateway and its three replicas. */
    private static final long HEAP_BYTES_PER_CONNECTION = 8192;

    /** Returns how many of {@code maxConnectionCount} connections players may use outside the reserve. */
    public static int computeMaxPlayerCount(int maxConnectionCount) {
        return maxConnectionCount - Math.ceilDiv(maxConnectionCount, 20);
    }

    /** Returns the connection count that fits the heap and leaves file descriptors for storage and other nodes. */
    public static int computeDefaultMaxConnectionCount(int replicaCount) {
        long limit = Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_CONNECTION;
        return Math.clamp(Math.min(limit, FileDescriptorLimit.computeClientCount(replicaCount)), 1, Integer.MAX_VALUE);
    }
}
