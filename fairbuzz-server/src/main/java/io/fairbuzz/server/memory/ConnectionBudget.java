package io.fairbuzz.server.memory;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.Channel;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Limits the bytes that connections hold together. Past the limit it closes those that have made no progress for the
 * longest time, because refusing the newest would let stalled connections exclude healthy ones. Thread-safe.
 */
public final class ConnectionBudget {
    private final long limitBytes;
    private final Counter evictions;
    private final SequencedMap<Channel, Long> byteCounts = new LinkedHashMap<>();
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

    /** Records that {@code channel} holds {@code byteCount}; a decrease is progress. The caller sets 0 after the close. */
    public synchronized void setUsage(Channel channel, long byteCount) {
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
            oldest.getKey().eventLoop().execute(oldest.getKey()::close);
        }
    }
}
