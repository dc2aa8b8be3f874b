package io.fairbuzz.core.gateway;

import io.fairbuzz.core.stream.GatewayPacket;
import java.util.List;

/** One gateway's access to the replicas. */
public interface ShardNetwork {
    /** Returns the node IDs of the shard's replicas, or an empty list if the shard is unknown. */
    List<String> getReplicas(int shard);

    /** Sends without blocking or calling back. The packet may be lost. */
    void sendPacket(String nodeId, int shard, GatewayPacket packet);

    /** Returns the protocol version that every member reads. A gateway must not send a message of a later one. */
    default int getProtocolVersion() {
        return Integer.MAX_VALUE;
    }
}
