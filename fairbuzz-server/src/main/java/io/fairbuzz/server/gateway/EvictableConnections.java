package io.fairbuzz.server.gateway;

import io.netty.channel.Channel;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedMap;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * The connections that a full port may close for a new one, and their order. The oldest handshake is that of the slowest link, so
 * the older half is kept: whether a handshake survives then depends on when it arrived, not on how long it takes. The newer half
 * is a FIFO queue, which gives a health check time for its request. Not thread-safe.
 */
final class EvictableConnections {
    /** Exceeds TLS 1.2, the upgrade and the join on a 900 ms link. */
    static final long MAX_HANDSHAKE_MICROS = 5_000_000;

    /** Bounds the work of one eviction. */
    private static final int MAX_QUEUE_LENGTH = 1024;

    /** The time of each connection's accept, oldest first. */
    private final SequencedMap<Channel, Long> acceptedAtMicros = new LinkedHashMap<>();

    private final SequencedSet<Channel> closingChannels = new LinkedHashSet<>();

    void addAccepted(Channel channel, long nowMicros) {
        acceptedAtMicros.put(channel, nowMicros);
    }

    void addClosing(Channel channel) {
        acceptedAtMicros.remove(channel);
        closingChannels.add(channel);
    }

    /** Returns whether {@code channel} was evictable. */
    boolean removeChannel(Channel channel) {
        return acceptedAtMicros.remove(channel) != null || closingChannels.remove(channel);
    }

    /** Removes a connection that cannot be a player's handshake in progress. Returns null if there is none. */
    @Nullable
    Channel pollExpired(long nowMicros) {
        if (!acceptedAtMicros.isEmpty()
                && nowMicros - acceptedAtMicros.firstEntry().getValue() > MAX_HANDSHAKE_MICROS) {
            return acceptedAtMicros.pollFirstEntry().getKey();
        }
        return closingChannels.isEmpty() ? null : closingChannels.removeFirst();
    }

    /** Removes the oldest connection of the newer half. Returns null if there is none. */
    @Nullable
    Channel pollHandshake() {
        Channel evicted = acceptedAtMicros.sequencedKeySet().reversed().stream()
                .skip(Math.min(acceptedAtMicros.size() / 2, MAX_QUEUE_LENGTH))
                .findFirst()
                .orElse(null);
        acceptedAtMicros.remove(evicted);
        return evicted;
    }
}
