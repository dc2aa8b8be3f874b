package io.fairbuzz.cli.fairness;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.archive.MemoryStore;
import io.fairbuzz.core.gateway.Gateway;
import io.fairbuzz.core.gateway.GatewayLoad;
import io.fairbuzz.core.gateway.ShardNetwork;
import io.fairbuzz.core.gateway.StampSigner;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.log.ShardState;
import io.fairbuzz.core.primary.ShardReplica;
import io.fairbuzz.core.primary.commit.ReplicaEnvironment;
import io.fairbuzz.core.stream.GatewayPacket;
import io.fairbuzz.core.stream.ReplicaPacket;
import io.fairbuzz.core.timing.SilenceMonitor;
import java.util.List;

/** The server's own gateway and primary in virtual time, with a network and a log that cost nothing. */
final class VirtualNode implements ShardNetwork, ReplicaEnvironment {
    private static final String NODE_ID = "n1";
    private static final long TERM = 1;

    final Gateway gateway;

    private final EventQueue events;
    private final ShardReplica replica;
    private long nextTickAt = Long.MAX_VALUE;

    VirtualNode(EventQueue events) {
        this.events = events;
        this.gateway = new Gateway(
                1, events::getTimeMicros, new StampSigner(List.of(new byte[32])), this, new SilenceMonitor());
        this.replica = new ShardReplica(this, new ShardState(new Archive(new MemoryStore())), false);
        replica.startLeading(TERM);
        scheduleTick(0);
    }

    void submitRequest(HostRequest request) {
        replica.submitRequest(request, reply -> {
            if (reply instanceof HostReply.Failure) {
                throw new IllegalStateException(request + " failed with " + reply);
            }
        });
        scheduleTick(0);
    }

    boolean hasOpenQuestion(String roomId, int question) {
        return replica.getState().findOpenQuestion(roomId, question) != null;
    }

    /** Call after each input to {@link #gateway}. */
    void requestTick() {
        scheduleTick(Gateway.MIN_TICK_MICROS);
    }

    @Override
    public List<String> getReplicas(int shard) {
        return List.of(NODE_ID);
    }

    @Override
    public void sendPacket(String nodeId, int shard, GatewayPacket packet) {
        runTask(() -> replica.receivePacket(NODE_ID, 1, packet));
    }

    @Override
    public void sendPacket(String nodeId, long gatewayId, ReplicaPacket packet) {
        runTask(() -> gateway.receivePacket(NODE_ID, 0, packet));
    }

    @Override
    public void sendToReplica(String nodeId, GatewayPacket packet) {
        sendPacket(nodeId, 0, packet);
    }

    @Override
    public void appendEntry(long term, byte[] entry) {
        runTask(() -> replica.applyEntry(term, entry, false));
    }

    @Override
    public long readClock() {
        return events.getTimeMicros();
    }

    @Override
    public long getClockId() {
        return 0;
    }

    @Override
    public String findLeader() {
        return NODE_ID;
    }

    @Override
    public boolean isAcceptingPlayers() {
        return true;
    }

    private void runTask(Runnable task) {
        events.scheduleAfter(0, () -> {
            task.run();
            scheduleTick(0);
        });
    }

    private void scheduleTick(long delayMicros) {
        long dueAt = events.getTimeMicros() + delayMicros;
        if (dueAt < nextTickAt) {
            nextTickAt = dueAt;
            events.scheduleAt(dueAt, () -> {
                if (nextTickAt == dueAt) {
                    nextTickAt = Long.MAX_VALUE;
                    while (gateway.sendQueuedPrompts()) {}
                    scheduleTick(Math.min(gateway.runTimers(dueAt, GatewayLoad.IDLE), replica.flush()));
                }
            });
        }
    }

    @Override
    public int getProtocolVersion() {
        return Integer.MAX_VALUE;
    }
}
