package io.fairbuzz.simulation;

import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import java.util.function.Consumer;

/** Sends a host's requests to random replicas of one shard. {@code observer} gets every definite reply, also after its timeout. */
record HostConnection(Cluster cluster, int shard, ReplyObserver observer) {
    private static final long ATTEMPT_TIMEOUT_MICROS = 1_200_000;

    interface ReplyObserver {
        void recordReply(HostRequest request, long sentAt, HostReply reply);
    }

    /** Retries until a replica gives a definite reply. */
    void sendRequest(HostRequest request, Consumer<HostReply> onReply) {
        Simulator simulator = cluster.simulator;
        sendAttempt(request, reply -> {
            if (reply.equals(ShardDriver.UNAVAILABLE)) {
                simulator.scheduleAfter(simulator.drawMicros(1, 50), () -> sendRequest(request, onReply));
            } else {
                onReply.accept(reply);
            }
        });
    }

    /** Calls {@code onReply} once. */
    void sendAttempt(HostRequest request, Consumer<HostReply> onReply) {
        Simulator simulator = cluster.simulator;
        long sentAt = simulator.getTime();
        Consumer<HostReply> complete = Callbacks.limitToOneCall(onReply);
        Node node = simulator.drawElement(cluster.membersByShard.get(shard));
        simulator.scheduleAfter(
                node.isRunning() ? ATTEMPT_TIMEOUT_MICROS : 0, () -> complete.accept(ShardDriver.UNAVAILABLE));
        node.process
                .replicas
                .get(shard)
                .serveRequest(
                        request,
                        reply -> simulator.scheduleAfter(simulator.drawMicros(0, 5), () -> {
                            if (!reply.equals(ShardDriver.UNAVAILABLE)) {
                                simulator.traceEvent(() -> "host receives from " + node + " "
                                        + reply.getClass().getSimpleName() + " for " + request);
                                observer.recordReply(request, sentAt, reply);
                            }
                            complete.accept(reply);
                        }));
    }
}
