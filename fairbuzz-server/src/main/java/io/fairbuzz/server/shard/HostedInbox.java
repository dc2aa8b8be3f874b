package io.fairbuzz.server.shard;

import io.fairbuzz.core.stream.GatewayPacket;
import io.fairbuzz.server.metrics.RoundStages;

/** Passes the network's packets to a {@link HostedReplica}'s thread. Thread-safe. */
record HostedInbox(HostedReplica hosted, RoundStages stages) implements StreamRouter.ReplicaInbox {
    /** Beyond this, packets are dropped; their gateways keep the answers and replay them. */
    private static final int MAX_QUEUE_DEPTH = 100_000;

    @Override
    public void receivePacket(String fromNodeId, long gatewayId, GatewayPacket packet) {
        if (hosted.thread.getQueueDepth() < MAX_QUEUE_DEPTH) {
            long queuedAt = hosted.environment.readClock();
            Runnable task = () -> {
                stages.sampleDelay(RoundStages.Stage.PRIMARY_QUEUE, hosted.environment.readClock() - queuedAt);
                hosted.getReplica().receivePacket(fromNodeId, gatewayId, packet);
            };
            hosted.thread.executePacketTask(task);
        }
    }
}
