package io.fairbuzz.server.cluster.planning;

import io.fairbuzz.server.cluster.heartbeat.RoomUpdate;
import java.util.List;
import java.util.Objects;

/**
 * Asks the control leader for a new room's ID, which names its shard.
 *
 * @param expectedPlayerCount 0 if unknown
 * @param nextShardId that of the sender's map, which lacks this shard and all later ones
 * @param roomUpdates sent here too, because a show creates thousands of rooms between two heartbeats
 * @param preferredShardIds limits the choice if any of them takes new rooms; null before release 0.6.0
 */
public record PlacementRequest(
        int expectedPlayerCount, int nextShardId, List<RoomUpdate> roomUpdates, List<Integer> preferredShardIds) {
    public PlacementRequest {
        preferredShardIds = Objects.requireNonNullElse(preferredShardIds, List.of());
    }

    PlacementRequest(int expectedPlayerCount, int nextShardId, List<RoomUpdate> roomUpdates) {
        this(expectedPlayerCount, nextShardId, roomUpdates, List.of());
    }

    public record Reply(String roomId) {}
}
