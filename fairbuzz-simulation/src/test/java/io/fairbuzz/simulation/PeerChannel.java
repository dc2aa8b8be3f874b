package io.fairbuzz.simulation;

import java.util.function.LongSupplier;

/** The traffic from one node to another. Raft and the gateways use separate connections, which overtake each other. */
final class PeerChannel {
    enum Traffic {
        RAFT,
        GATEWAY
    }

    private static final long MAX_RETRANSMIT_MICROS = 30_000;

    long blockedUntil;
    long droppingUntil;
    long slowUntil;

    private final Simulator simulator;
    private final FifoChannel raftChannel;
    private final FifoChannel gatewayChannel;

    PeerChannel(Simulator simulator, Node target, long maxDelayMicros) {
        this.simulator = simulator;
        LongSupplier delayMicros = () -> slowUntil > simulator.getTime()
                ? simulator.drawMicros(10, 400)
                : simulator.random.nextLong(maxDelayMicros / 10, maxDelayMicros);
        LongSupplier unreadUntil = () -> Math.max(blockedUntil, target.pausedUntil);
        raftChannel = new FifoChannel(simulator, delayMicros, unreadUntil, MAX_RETRANSMIT_MICROS);
        gatewayChannel = new FifoChannel(simulator, delayMicros, unreadUntil, MAX_RETRANSMIT_MICROS);
    }

    void sendMessage(Traffic traffic, Runnable delivery) {
        if (droppingUntil <= simulator.getTime()) {
            (traffic == Traffic.RAFT ? raftChannel : gatewayChannel).enqueueDelivery(delivery);
        }
    }

    void dropMessagesInFlight() {
        raftChannel.dropDeliveries();
        gatewayChannel.dropDeliveries();
    }
}
