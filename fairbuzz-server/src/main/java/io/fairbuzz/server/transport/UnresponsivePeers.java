package io.fairbuzz.server.transport;

import io.fairbuzz.core.timing.Timeouts;
import io.netty.channel.ConnectTimeoutException;
import java.net.SocketTimeoutException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** The nodes whose last outbound connection timed out, as when they are frozen or cut off. Thread-safe. */
final class UnresponsivePeers {
    /** A node that shares no group with this one may not be dialed again. */
    private static final long RETENTION_NANOS = TimeUnit.MICROSECONDS.toNanos(Timeouts.MAX_PRESUMED_FAULT_MICROS);

    private final Map<Destination, Long> timeoutNanosByNode = new ConcurrentHashMap<>();

    void recordHandshake(String nodeId) {
        timeoutNanosByNode.remove(new Destination.Node(nodeId));
    }

    void recordFailure(Destination destination, Throwable cause) {
        if (destination instanceof Destination.Node
                && (cause instanceof SocketTimeoutException || cause instanceof ConnectTimeoutException)) {
            timeoutNanosByNode.put(destination, System.nanoTime());
        } else if (OutboundConnection.isRefusal(cause)) {
            timeoutNanosByNode.remove(destination);
        }
    }

    void removeExpiredPeers(long nowNanos) {
        timeoutNanosByNode.values().removeIf(timeoutNanos -> nowNanos - timeoutNanos > RETENTION_NANOS);
    }

    boolean hasPeer() {
        return !timeoutNanosByNode.isEmpty();
    }
}
