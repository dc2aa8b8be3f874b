package io.fairbuzz.server.memory;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundInvoker;
import io.netty.channel.EventLoop;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;

/**
 * Limits the bytes that connections hold together. Past the limit it closes those that have made no progress for the
 * longest time, because refusing the newest would let stalled connections exclude healthy ones. Thread-safe.
 */
public final class ConnectionBudget {
    private final long limitBytes;
    private final Counter evictions;
    private final SequencedMap<Channel, Long> byteCounts = new LinkedHashMap<>();
    private final Map<EventLoop, Set<Channel>> evictedByLoop = new HashMap<>();
    private long usedBytes;

    public ConnectionBudget(String name, long limitBytes, MeterRegistry registry) {
        this.limitBytes = limitBytes;
        this.evictions = createEvictionCounter(name, registry);
    }

    public static Counter createEvictionCounter(String budgetName, MeterRegistry registry) {
        return Counter.builder("fairbuzz.gateway.evictions")
                .description("Connections closed because a budget was exhausted")
                .tag("budget", budgetName)
                .register(registry);
    }

    /**
     * Records that {@code channel} holds {@code byteCount}; a decrease is progress. The caller sets 0 after the close.
     * Call on the channel's event loop. An increase closes that loop's evicted connections at once, because a fan-out
     * would exhaust the memory before the loop runs its next task.
     */
    public void setUsage(Channel channel, long byteCount) {
        if (updateUsage(channel, channel.isOpen() ? byteCount : 0) > 0) {
            closeEvictedChannels(channel.eventLoop());
        }
    }

    /** Returns the increase. */
    private synchronized long updateUsage(Channel channel, long byteCount) {
        if (evictedByLoop.getOrDefault(channel.eventLoop(), Set.of()).contains(channel)) {
            return 0; // Charging it again would evict another connection.
        }
        long increase = byteCount - byteCounts.getOrDefault(channel, 0L);
        usedBytes += increase;
        if (increase < 0) {
            byteCounts.remove(channel);
        }
        if (byteCount > 0) {
            byteCounts.put(channel, byteCount);
        }
        while (usedBytes > limitBytes) {
            Map.Entry<Channel, Long> oldest = byteCounts.pollFirstEntry();
            usedBytes -= oldest.getValue();
            evictions.increment();
            EventLoop loop = oldest.getKey().eventLoop();
            evictedByLoop.computeIfAbsent(loop, _ -> new HashSet<>()).add(oldest.getKey());
            loop.execute(() -> closeEvictedChannels(loop));
        }
        return increase;
    }

    private void closeEvictedChannels(EventLoop loop) {
        for (Channel channel : takeEvictedChannels(loop)) {
            // Starts below the TLS handler, whose close_notify would wait behind the unsent bytes.
            Objects.<ChannelOutboundInvoker>requireNonNullElse(
                            channel.pipeline().firstContext(), channel)
                    .close();
        }
    }

    private synchronized Set<Channel> takeEvictedChannels(EventLoop loop) {
        return Objects.requireNonNullElse(evictedByLoop.remove(loop), Set.of());
    }
}
