package io.fairbuzz.protocol.host;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code POST /v1/rooms}.
 *
 * @param retentionS how long the room is kept after its last activity; null selects the node's default
 * @param idempotencyKey requests with equal keys create one room
 * @param expectedPlayers an estimate that helps to balance the nodes; it limits nothing
 * @param primaryZone the {@code node.zone} that should hold the room's primary; ignored if that zone leads no shard
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record RoomRequest(
        int minAllowanceMs,
        int maxLinkDelayMs,
        @Nullable String name,
        @Nullable Integer retentionS,
        @Nullable String idempotencyKey,
        @Nullable Integer expectedPlayers,
        @Nullable String primaryZone) {
    public static RoomRequest of(RoomSettings settings) {
        return new RoomRequest(settings.minAllowanceMs(), settings.maxLinkDelayMs(), null, null, null, null, null);
    }

    public RoomRequest withName(String roomName) {
        return new RoomRequest(
                minAllowanceMs, maxLinkDelayMs, roomName, retentionS, idempotencyKey, expectedPlayers, primaryZone);
    }

    public RoomRequest withRetentionS(int seconds) {
        return new RoomRequest(
                minAllowanceMs, maxLinkDelayMs, name, seconds, idempotencyKey, expectedPlayers, primaryZone);
    }

    public RoomRequest withExpectedPlayers(int playerCount) {
        return new RoomRequest(
                minAllowanceMs, maxLinkDelayMs, name, retentionS, idempotencyKey, playerCount, primaryZone);
    }

    public RoomRequest withPrimaryZone(String zone) {
        return new RoomRequest(minAllowanceMs, maxLinkDelayMs, name, retentionS, idempotencyKey, expectedPlayers, zone);
    }

    public RoomRequest withIdempotencyKey(String key) {
        return new RoomRequest(minAllowanceMs, maxLinkDelayMs, name, retentionS, key, expectedPlayers, primaryZone);
    }
}
