package io.fairbuzz.core.primary;

import io.fairbuzz.core.stream.ReplicaPacket;

/** The environment of a replica that has no gateway and no known leader. */
abstract class StubReplicaEnvironment implements ReplicaEnvironment {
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
}
