package io.fairbuzz.server.cluster;

import java.util.List;

/**
 * Asks the control leader for a new room's ID, which names its shard.
 *
 * @param expectedPlayerCount 0 if unknown
 * @param nextShardId that of the sender's map, which lacks this shard and all later ones
 * @param roomUpdates sent here too, because a show creates thousands of rooms between two heartbeats
 */
record PlacementRequest(int expectedPlayerCount, int nextShardId, List<RoomUpdate> roomUpdates) {
    record Reply(String roomId) {}
}
