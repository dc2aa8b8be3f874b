package io.fairbuzz.protocol.host;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The response of {@code POST /v1/fencing-tokens}: the requested rooms, grouped by the token that they share. */
public record FencingGroups(List<Group> groups) {
    /**
     * The rooms of one shard.
     *
     * @param fencingToken null if the rooms do not exist or are unavailable, or until every node runs release 0.4.0
     * @param unavailable true if the token could not be read and must be requested again, and otherwise null
     */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    public record Group(
            List<String> roomIds,
            @Nullable String fencingToken,
            @Nullable Boolean unavailable) {
        public Group(List<String> roomIds, @Nullable String fencingToken) {
            this(roomIds, fencingToken, null);
        }
    }
}
