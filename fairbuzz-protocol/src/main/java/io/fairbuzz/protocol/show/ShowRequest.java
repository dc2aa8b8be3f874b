package io.fairbuzz.protocol.show;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.fairbuzz.protocol.host.RoomSettings;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code POST /v1/shows}. It has either {@code roomIds} or {@code expectedPlayers}.
 *
 * @param minAllowanceMs like {@code maxLinkDelayMs}, only for a huge game; null selects the default
 * @param idempotencyKey requests with equal keys create one show
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record ShowRequest(
        @Nullable List<String> roomIds,
        @Nullable Integer expectedPlayers,
        @Nullable Integer minAllowanceMs,
        @Nullable Integer maxLinkDelayMs,
        @Nullable String name,
        @Nullable Integer retentionS,
        @Nullable String idempotencyKey) {
    /** Returns a request for a show that ranks existing rooms together. */
    public static ShowRequest ofRooms(List<String> roomIds) {
        return new ShowRequest(List.copyOf(roomIds), null, null, null, null, null, null);
    }

    /** Returns a request for a huge game, whose rooms the service creates and hides. */
    public static ShowRequest ofExpectedPlayers(int playerCount) {
        return new ShowRequest(null, playerCount, null, null, null, null, null);
    }

    public ShowRequest withRoomSettings(RoomSettings settings) {
        return new ShowRequest(
                roomIds,
                expectedPlayers,
                settings.minAllowanceMs(),
                settings.maxLinkDelayMs(),
                name,
                retentionS,
                idempotencyKey);
    }

    public ShowRequest withName(String showName) {
        return new ShowRequest(
                roomIds, expectedPlayers, minAllowanceMs, maxLinkDelayMs, showName, retentionS, idempotencyKey);
    }

    public ShowRequest withRetentionS(int seconds) {
        return new ShowRequest(roomIds, expectedPlayers, minAllowanceMs, maxLinkDelayMs, name, seconds, idempotencyKey);
    }

    public ShowRequest withIdempotencyKey(String key) {
        return new ShowRequest(roomIds, expectedPlayers, minAllowanceMs, maxLinkDelayMs, name, retentionS, key);
    }
}
