package io.fairbuzz.core.gateway;

import io.fairbuzz.core.timing.ServiceClock;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.Set;
import java.util.function.LongSupplier;

/** What the parts of one {@link Gateway} share. */
final class GatewayContext {
    final long gatewayId;
    final StampSigner stamps;
    final ShardNetwork network;
    final ServiceClock serviceClock;
    final IsolationDetector isolation;

    /** The earliest possible arrival of the last frame on any connection. */
    long lastFrameAt = Long.MIN_VALUE;

    /** Rooms with an open question. */
    final Set<GatewayRoom> openRooms = new LinkedHashSet<>();

    /** Links with unsent messages. */
    final Queue<ShardLink> unflushedLinks = new ArrayDeque<>();

    private final LongSupplier clock;

    boolean hasQueuedPackets;

    GatewayContext(
            long gatewayId,
            LongSupplier clock,
            StampSigner stamps,
            ShardNetwork network,
            IsolationDetector isolation,
            long tickIntervalMicros) {
        this.isolation = isolation;
        this.gatewayId = gatewayId;
        this.clock = clock;
        this.stamps = stamps;
        this.network = network;
        this.serviceClock = new ServiceClock(clock.getAsLong(), tickIntervalMicros);
    }

    long readClock() {
        long now = clock.getAsLong();
        serviceClock.advance(now);
        return now;
    }
}
