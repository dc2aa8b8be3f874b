package io.fairbuzz.simulation;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import java.util.List;
import java.util.function.Consumer;

/** Carries the requests of one replica to the primaries of other shards. A request or its reply can be lost or arrive after the timeout. */
record ShardCaller(NodeProcess process, SimulatedThread thread) {
    private static final long TIMEOUT_MICROS = 3_000_000;

    /** Calls {@code onReply} once, on {@code thread}. */
    void sendRequest(int shard, HostRequest request, Consumer<HostReply> onReply) {
        Simulator simulator = process.simulator;
        Consumer<HostReply> complete = Callbacks.limitToOneCall(reply -> thread.execute(() -> onReply.accept(reply)));
        // A deposed leader may be among these.
        List<ShardDriver> leaders = process.cluster.listRunningReplicas(shard).stream()
                .filter(replica -> replica.raft.isLeader())
                .toList();
        simulator.scheduleAfter(
                leaders.isEmpty() ? simulator.drawMicros(1, 200) : TIMEOUT_MICROS,
                () -> complete.accept(ShardDriver.UNAVAILABLE));
        if (leaders.isEmpty()) {
            return;
        }
        ShardDriver target = simulator.drawElement(leaders);
        byte[] requestBytes = request.encode();
        Consumer<HostReply> sendReply = reply -> {
            byte[] replyBytes = reply.encode();
            target.process
                    .node
                    .peerChannels
                    .get(process.node.id)
                    .sendMessage(
                            PeerChannel.Traffic.GATEWAY,
                            () -> complete.accept(HostReply.read(new BinaryReader(replyBytes))));
        };
        process.sendMessage(
                thread,
                target.process.node,
                PeerChannel.Traffic.GATEWAY,
                () -> target.serveRequest(HostRequest.read(new BinaryReader(requestBytes)), sendReply));
    }
}
