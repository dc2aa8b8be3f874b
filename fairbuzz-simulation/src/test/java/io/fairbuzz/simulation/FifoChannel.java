package io.fairbuzz.simulation;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.LongSupplier;

/** One direction of a TCP connection, or a disk's queue: deliveries are delayed or blocked, but stay in order. */
final class FifoChannel {
    private record Delivery(long dueAt, Runnable action) {}

    private final Simulator simulator;
    private final LongSupplier delayMicros;
    private final LongSupplier blockedUntil;
    private final long maxRetransmitMicros;
    private final Queue<Delivery> deliveries = new ArrayDeque<>();
    private boolean scheduled;
    private long lastDueAt;

    /** A blocked channel resumes up to {@code maxRetransmitMicros} after {@code blockedUntil}. */
    FifoChannel(Simulator simulator, LongSupplier delayMicros, LongSupplier blockedUntil, long maxRetransmitMicros) {
        this.simulator = simulator;
        this.delayMicros = delayMicros;
        this.blockedUntil = blockedUntil;
        this.maxRetransmitMicros = maxRetransmitMicros;
    }

    /** Returns the delay of this delivery if the channel is never blocked. */
    long enqueueDelivery(Runnable action) {
        lastDueAt = Math.max(lastDueAt, simulator.getTime() + delayMicros.getAsLong());
        deliveries.add(new Delivery(lastDueAt, action));
        if (!scheduled) {
            scheduled = true;
            simulator.scheduleAt(lastDueAt, this::runDueDeliveries);
        }
        return lastDueAt - simulator.getTime();
    }

    void dropDeliveries() {
        deliveries.clear();
        lastDueAt = 0;
    }

    private void runDueDeliveries() {
        while (!deliveries.isEmpty()) {
            long unblockedAt = blockedUntil.getAsLong();
            long dueAt = unblockedAt > simulator.getTime()
                    ? unblockedAt + simulator.random.nextLong(maxRetransmitMicros)
                    : deliveries.element().dueAt();
            if (dueAt > simulator.getTime()) {
                simulator.scheduleAt(dueAt, this::runDueDeliveries);
                return;
            }
            deliveries.remove().action().run();
        }
        scheduled = false;
    }
}
