package io.fairbuzz.server.cluster.heartbeat;

/**
 * What a node has learned of a room's future size.
 *
 * @param tokenCount the number of newly issued tokens
 * @param released whether the room will get no more players
 */
public record RoomUpdate(String roomId, int tokenCount, boolean released) {
    public static RoomUpdate ofTokens(String roomId, int tokenCount) {
        return new RoomUpdate(roomId, tokenCount, false);
    }

    public static RoomUpdate ofRelease(String roomId) {
        return new RoomUpdate(roomId, 0, true);
    }

    public RoomUpdate addUpdate(RoomUpdate other) {
        return new RoomUpdate(roomId, tokenCount + other.tokenCount, released || other.released);
    }
}
