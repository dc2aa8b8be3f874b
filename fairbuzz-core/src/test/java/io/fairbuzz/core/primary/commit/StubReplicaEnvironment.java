package io.fairbuzz.core.primary.commit;

import io.fairbuzz.core.stream.GatewayPacket;
import io.fairbuzz.core.stream.ReplicaPacket;

/** The environment of a replica that has no gateway and no known leader. Its clock stays at 0. */
public abstract class StubReplicaEnvironment implements ReplicaEnvironment {
    @Override
    public void sendPacket(String nodeId, long gatewayId, ReplicaPacket packet) {}

    @Override
    public String findLeader() {
        return null;
    }

    @Override
    public boolean isAcceptingPlayers() {
        return true;
    }

    @Override
    public long getClockId() {
        return 0;
    }

    @Override
    public void sendToReplica(String nodeId, GatewayPacket packet) {}

    @Override
    public long readClock() {
        return 0;
    }
}
